# A leader change widened an age rule's interval

Status: fixed

- **Found by** the developers, who documented it; a model tester repeated it.
- **Symptom:** epochs that committed several intervals apart shared one interval, so the rule released all but the first.
- **Cause:** only log entries carry the uptime, so the idle time before a leader change was lost.
- **Fix:** while a container has an age rule, the leader logs its uptime every second, as it does for a pin with a time to live.
- **Cost:** one empty log entry per second on such a cluster while it is idle.
- **Limit:** after `rebuild-log`, the rules still apply only to later commits; the earlier epochs stay as named snapshots.
- **Test:** `PinMonitorTest.AgeRulesCountIdleTimeBeforeALeaderChange`.

# An outage of the servers released the epochs of an age rule

Status: fixed

- **Found by** the model tester `operators`.
- **Symptom.** With the rule `1s:20s`, all servers were down for 25 s while the coordinators ran. The next commit released four of five epochs.
- **Cause.** Ages counted all time with a leader.
- **Fix (log format 7).** Each log entry also has the time in which no epoch could commit: the log was stale or unconfirmed, or fewer than two
  failure domains were up. Ages omit it. A pin's time to live and an epoch's duration still count it.
- **Correction.** An outage first ended only at the leader's next tick, so it could include commits. About one simulator seed in 2,000 failed
  its age check for that. It now ends with the next log entry.
- **Rejected.** Omitting the time in which most servers are down. Commits can continue then, and the rules would retain none of them.
- **Groups without a quorum.** At first that time counted, as if the job were idle. It is now an outage too if a container with age rules uses the group,
  until any such container commits.
- **Limit.** After that commit, the blocked containers age again. A clock per container would need a field in the log and in the servers' records.
- **Cost.** A few bytes per log entry.
- **Tests.** `TimeoutTest.AgeRulesPauseDuringAnOutageOfTheServers` and `AgeRulesResumeWithTheFirstCommitAfterAnOutage`, and `GroupOutageTest.*`.

# Retention by age

## Problem

With two retained epochs, an instability that is noticed after 30 minutes has no restart. Raising `retain_count` to
cover a day of checkpoints every 5 minutes would take 288 checkpoints of space; "one per hour for a day" takes 25.

## Which clock

| Option | Verdict |
|---|---|
| the wall clock in each log entry | intervals would match the calendar, but one leader whose clock is a month ahead releases the whole history with its next commit, and nothing brings it back |
| the same, with steps limited by the monotonic clock | still needs a rule for outages, which look like jumps |
| the log's uptime, which pins already use | chosen: it never runs faster than real time, so errors only keep epochs longer |

The simulator shifts wall clocks by up to a day, and its mutation `age_by_wall_clock` is the first option.

## When epochs expire

| Option | Verdict |
|---|---|
| a timer of the leader proposes each expiry | a job that crashes on Friday has lost its hourly history by Monday, when somebody needs it |
| keep the last N intervals that have a commit | with one commit a day, "one per hour for a day" keeps 25 days |
| at each commit, relative to that commit | chosen: no new command or timer, and the result is a function of the log |

## Which epoch of an interval

The first one is known when it commits, so the choice is final and never displaces another epoch. Intervals are aligned
to the uptime, not to the previous choice: they do not drift, and an hourly and a daily rule share their epochs.

## Space

The forecast counts the upper bound, `retain_count` plus each rule's intervals. For the policy of the guide that is 60;
the unit test's 40 days of commits end with 58. A job that commits less often than a rule's interval never reaches the
bound, so its cluster refuses pins earlier than it must.

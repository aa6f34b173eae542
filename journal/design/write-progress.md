# What counts as progress of a write or read

## Problem

Writers [aborted checkpoints that advanced](../bugs/client/short-outage-aborts-long-checkpoint.md), and [repeated writes that could not](../bugs/client/faulty-link-blocks-commit.md).
Both judged a batch by something else than its own state: by its age, or by any response on its connection.

## Decision

Each batch counts its failed attempts per member. A member is *usable* for it unless it has declined the batch, failed it four times, or is silent or suspected. The batch
times out after it has continuously lacked a quorum of usable members for `unreachable_timeout`. A member that only the writer cannot reach is usable until a relay to it has failed.

| Option | Why not |
|---|---|
| failures per connection | The small batches of another job succeed on a link that damages every large one, and would reset the count. |
| a limit of one or two failures | A slow writer's record can be dropped once to measure its rate, and once more for a faster sender. |
| exponential backoff | It can double a short outage. With a linear one, of one tick per failure up to `lag_timeout`, a batch makes about 110 attempts in 5 min instead of 6,000. |
| ending the claim of progress in the client | One flag served two timeouts. A wait for servers is no stall of the rank, but must not extend `epoch_timeout`. |
| restarting a read's timeout at any response | A server that answers other items, and fails this one, would restart it for ever. |

These were reasoned about, and not built.

## Cost

- After servers have refused a batch for t seconds, its next attempt comes up to 0.3 √t seconds later.
- An epoch of which no batch is acknowledged for `epoch_timeout` now aborts, also if one record needs that long, or waits that long behind other containers' batches of its host.
- An agent reports delivered batches to their process after `suspect_timeout` at the latest, if a further one is delivered.
- A server whose link is faulty cannot catch up on records that are larger than the distance between its faults. Its groups then stay degraded, as the status shows.

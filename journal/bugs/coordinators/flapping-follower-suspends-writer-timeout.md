# A follower that stalls repeatedly suspends all writers' timeouts

Status: fixed

Found by the model tester `core`.

## How it shows

There are three coordinators and twelve idle clients without an agent. `writer_timeout` is 10 s, `stall_timeout` 15 s and `epoch_timeout` 20 s. A writer
opens epoch 1 and exits with `os._exit`; the finished epoch 2 waits. One follower is repeatedly paused for 2 s and resumed for 50 ms. Epoch 2 is
decided after 39 to 57 s (3 of 3 runs). If the follower stays paused, that takes 16 s.

## Cause

The one clock of all three timeouts stops while any gateway with a client has been silent for 0.2 to 4.8 s
(`src/coordinator/connection_table.cc:110`, `src/coordinator/leader.cc:349`), whether or not a writer uses that gateway. Each message restarts the
allowance, and the sum has no limit.

## Fix

The leader sums these pauses over all gateways, and repays the sum with the time between them. It pauses no longer once the sum is
that of two failovers. This also covers a follower that restarts repeatedly. The timeouts can still run at half speed.

## Test

`GatewayTest.WriterTimeoutRunsWhileAFollowerStallsRepeatedly`, in simulated time. It replaces an expected-to-fail test on real
processes, whose outcome depended on the machine's load.

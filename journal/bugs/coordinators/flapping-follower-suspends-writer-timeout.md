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

The clock no longer pauses for a gateway. Instead, the time of these interruptions is added to every timeout, up to that of two failovers, and the
time between them is subtracted again. A timeout therefore ends at most 10 s late by default. This also covers a follower that restarts repeatedly.

A first fix kept the pauses, and repaid their sum before it allowed more. The timeouts then still ran at half speed.

## Test

`GatewayTest.WriterTimeoutRunsWhileAFollowerStallsRepeatedly` and `StallsOfAFollowerExtendATimeoutByAFixedTime`, in simulated time. They replace an expected-to-fail test on real
processes, whose outcome depended on the machine's load.

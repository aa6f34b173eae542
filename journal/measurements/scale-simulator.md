# The control plane in the scale simulator

These figures were in the manual until 0.9.0.

`epochstore-scale-simulator` starts one production client per rank, all at once, on limited links and processors with
default settings. `scale_test` runs it with 2,000 processes on coordinators that are 10 or 40 times slower, also with a
killed, paused or isolated leader or follower. It also bounds the leader's idle traffic, and the time that one such fault,
or that of a server, adds to a small job.

```
scripts/build.sh --tests epochstore-scale-simulator
build/release/bin/epochstore-scale-simulator --agents --fault kill
build/release/bin/epochstore-scale-simulator --agents --processes 40000 --servers 1200 --servers-per-host 3
```

| Processes; servers | Simulated launch | Commit, all ranks at once | Elections without a fault | Needs |
|---|---|---|---|---|
| 20,000; 400; `--agents` | 0.17 s | 0.05 s | 0 | 10 GB, 1 minute |
| 20,000; 400; direct sessions | 1.4 s | 0.22 s | 0 | 10 GB, 1 minute |
| 6,000 on as many hosts; 400; `--agents --processes-per-host 1 --rank-bytes 1000` | 0.45 s | 0.15 s | 0 | 8 GB, 1 minute |
| 40,000; 1,200; `--agents` | 0.33 s | 0.10 s | 0 | 59 GB, 3 minutes |

Coordinators and client hosts have 1 Gbit/s links. Processor costs are assumed, and cover messages only. Ranks write
nothing unless `--rank-bytes` is set, so these figures describe the control plane alone.

# Frequent small epochs starved the catch-up of a host with several servers

Status: fixed

- **Found by:** the fault harness, in the seed 9202 that had once [waited 166 s for health](../../measurements/promise-check.md).
- **Symptom:** under back-to-back epochs, five erased servers of one host fetched 7 MB/s together, were judged slow, and a removal did not end within 180 s.
  In a simulation, such a catch-up took 3.8 times as long as its link needs, with three false verdicts.
- **Cause:** for `lag_timeout` after any grant, a server that shares its link [kept its background traffic small](../../design/rack-catch-up.md), since the host's other
  servers might still receive a checkpoint. One small epoch every 5 s made that permanent.
- **Fix:** the limit outlasts a server's writes only by as long as they took. The simulated catch-up takes 1.25 times the link's time, without a verdict.
- **What failed:** deriving that time from the granted bytes and the link's peak rate (3.5 times). A throttled server never learns that rate.
- **Cost:** none was measured: a checkpoint beside a returning host is 26% slower, against 31% when the limit was introduced.
- **Not explained:** the run of 166 s is older than that limit, and had one server per host. On three such servers, an erased one now fetches 0.5 GB in 4.3 s beside 12 epochs a second.
- **Test:** `HostReturnTest.HostCatchesUpBetweenFrequentSmallEpochs`.

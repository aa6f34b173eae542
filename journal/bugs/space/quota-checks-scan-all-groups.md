# Each quota check scanned all groups, and two suspected stalls

Status: fixed

- **Status: fixed.**
- **Found by** a model's reading of the code. All times are from a shared 32-core machine with a load average of about 100.
- **Symptom.** With 399 servers, 4,000 groups and one of three racks down, one estimate of `used_bytes` took 0.27 ms of CPU time.
  Each tick makes one per container that has a quota and an open epoch, so 1,100 of them would take a whole election timeout.
- **Cause.** `estimate_used_bytes` counted the groups' live members again for each container.
- **Fix.** The counts are kept until the map or the set of down servers changes. An estimate takes 0.01 ms, as it did with all
  servers up; that part still grows with the servers.
- **Cost.** None.
- **Test.** `QuotaMonitorTest.ScansTheGroupsOnlyWhenAServerOrTheMapChanges`.

## A manifest snapshot is encoded in one step: unchanged

Three real servers received one epoch in each of 4,000 containers, with keys in all 256 groups.

| Replicas with data on the server | 7,680 | 119,040 | 445,696 | 861,696 |
|---|---|---|---|---|
| CPU time to build and encode the snapshot | 2 ms | 43 ms | 174 ms | 432 ms |

A snapshot was written each time the manifest had doubled. The run had one leader change and three suspicions of a server, and all
4,000 epochs committed. At that rate, 16,384 such containers would pause a server for 2 s, which costs time like any other pause.

## Catch-up with three failure domains: unchanged

Harness seed 20204 with `--hosts 3 --servers-per-host 1` once waited 81 s for an erased server. Its longest wait was now 16 s.
Under the same workload, with pauses of 50 ms and of 0 between epochs, an erased server that had held 140 to 350 MB was healthy again after 6 to
12 s, in six trials. With its link limited to 80 Mbit/s and no pause, 93, 239 and 462 MB took 17, 124 and 106 s. The last two
lasted 193 and 178 epochs, far beyond the digest history of 32 commits, and ended without any slowing of the job by the test. So a slow
link still means minutes of commits with two copies, but no trial stayed behind.

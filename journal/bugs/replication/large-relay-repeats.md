# A partitioned writer relayed the same large record for ever

Status: fixed

- **Found by** the model tester of the network.
- **Symptom:** a writer reached one of three racks. Servers relayed its 64 MiB chunk successfully six times in 50 s, and the epoch aborted after 300 s.
- **Cause:** a relay answers only once its peers have the record. The writer ended it after `lag_timeout`, ignored its later acknowledgements, and started it again.
- **Fix:** a relay that is the only route lasts while its server responds, and the acknowledgements of an ended relay count. A slow server may now be that relay too.
- **Test:** `ProgressTest.RelayThatTheQuorumNeedsMayOutlastTheLagTimeout`.

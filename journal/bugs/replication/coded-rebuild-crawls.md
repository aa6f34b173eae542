# A coded rebuild crawled beside a silent member, or never ended for a large record

Status: fixed

Found by the model tester of the codes.

| Symptom | Cause | Fix |
|---|---|---|
| After partial overwrites, the rebuild of a paused server copied 0.3 MB/s. | Only that server had the record's fragment. `PeerClient` forgets a silent peer, so each part waited for it again. | Once a call to a suspected member has timed out, requests for its fragments fail at once, until it answers a ping. That also covers repairs, reads and expansions. |
| A value of 64 MiB was never rebuilt over links of 12 Mbit/s. | The source fetches all fragments before it sends a byte, and the target extended its deadline only while bytes arrived. | The source's answer to each keep-alive states that it prepares the part, which restarts the timeout. |
| The same, with the first fix alone | The seven fragments were overdue on the link before they could arrive, so all ran at once. The link's queue overflowed, and the source looked silent. | Such responses take turns. |

**Tests.** `test_coded_rebuild_does_not_wait_for_a_silent_member` and `BackgroundTrafficTest.CodedRebuildOfALargeRecordOutlastsThePeerCallTimeout`.

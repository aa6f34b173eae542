# A coded rebuild crawls beside a silent member, or never ends for a large record

Status: open

Found by the model tester of the codes. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| After partial overwrites, the rebuild of a paused server copies 0.3 MB/s. | `load_fragment` asks the suspected server before it asks for plain data, and `PeerClient` forgets that it was silent. |
| A value of 64 MiB is never rebuilt over links of 12 Mbit/s. | The source fetches all fragments before it sends a byte, and the target extends its deadline only while bytes arrive. |

**Test.** `test_coded_rebuild_does_not_wait_for_a_silent_member` in `tests/system/test_known_issues.py` shows the first case.

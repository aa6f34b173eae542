# Pipelined small commits take 150 ms each

Status: open

Found by the model tester of the control plane. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| On 48 servers, finished epochs that write different keys commit 150 ms apart, against 14 ms in 0.8.0. | Their servers sealed on an old base epoch, and hear of the predecessor's commit only through a probe or a heartbeat. |

**Test.** `test_pipelined_commits_do_not_wait_for_probes` in `tests/system/test_known_issues.py` shows it.

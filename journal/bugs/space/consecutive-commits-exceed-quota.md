# Consecutive small commits exceed a quota on 400 servers

Status: open

Found by the model tester of the control plane. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| With a quota of 1.5 MB, two epochs of 1 MB commit. | The check uses the servers' last reports. Only the written groups seal, and their servers delay the report of a commit by 100 ms or more. |

**Test.** `ClientFaultsTest.KnownIssueConsecutiveCommitsKeepTheQuotaOnManyServers`.

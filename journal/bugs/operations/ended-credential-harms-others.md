# Ended credentials leaked pins, filled the limits or blocked a reader

Status: fixed

Found by the model testers of the guards and of the control plane. The first three fixes need protocol version 9.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reader whose credential had ended could not release its pin, which exhausted another user's quota. | Only two requests about epochs were permitted after the end. | It may release and prune its own pins. | `CredentialEndTest.HolderReleasesOnlyItsOwnPinsAfterTheEnd` |
| A brief jump of the leader's clock ended credentials until an operator renewed them. | One entry with a later time set `is_expired` for good. | An entry with an earlier time clears it. | `CredentialEndTest.CorrectedClockRestoresACredentialUnlessItIsRevoked` |
| Revoked and expired credentials counted toward the limits for ever. | Nodes accepted some credentials without a record, so a revocation had to stay. | An issued id without a record has ended. At a limit, an issue erases ended credentials. | `CredentialEndTest.EndedCredentialsMakeRoomAndStayEnded`, `RequestRouterTest.IssuedCredentialWithoutARecordHasEnded` |
| After `key retire`, a reader with an old file blocked for five minutes, and then got `timeout`. | A server's refusal of the handshake always counted as that server's fault. | The refusal triggers a heartbeat, and is final if the coordinators deny that too. | `test_jobs_continue_and_the_previous_key_is_refused` |

| Rejected | Reason |
|---|---|
| permit `end_run` after the end | It names a run, not a credential, so a revoked holder could end another job's ownership. |
| release the pins at a revocation | An operator who replaces a job's credential would lose the pinned epoch. |
| erase each credential when it ends | An expired one can be renewed, and a writer must still learn its last decision. |

**Cost.** A leader whose clock is behind makes the coordinators accept an expired credential meanwhile. The servers go by their own clocks.

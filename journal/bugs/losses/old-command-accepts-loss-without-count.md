# The `loss accept` of 0.9.0 let a returning disk undo it, also after the finalization

Status: fixed

Found by the model tester of the tools.

**Symptom.** An operator ran `loss accept` from the old prefix on a finalized cluster, and rolled the container back. A returning disk then served the lost objects at the rollback's epoch, in a healthy cluster.

**Cause.** Only the new command names the groups whose [counts](../../design/accepted-loss-count.md) the log raises, and the leader admitted an acceptance without any.

**Fix.** From cluster version 9 on, the log refuses such an acceptance with `version_mismatch`, before any server has accepted.

**Limit.** A loss that was accepted before the finalization has no count. The upgrade guide says so.

**Test.** `AcceptedLossTest.AcceptanceWithoutItsGroupsIsRefused`.

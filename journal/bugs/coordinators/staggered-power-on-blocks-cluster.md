# An unconfirmed majority restart blocked the cluster after all coordinators had returned

Status: fixed

- **Found by** the model tester of the control plane.
- **Symptom:** after a power cut, one coordinator started 20 s late, and one of four servers could not write. No client was answered, although all coordinators ran.
- **Cause:** the two early coordinators had logged a majority restart, and every later leader waited for a restart quorum to record it.
- **Fix:** each coordinator [reports](../../design/salvaged-pins.md) whether the restart lost a revision of its log. Once enough for an ordinary recovery have lost none, the leader confirms the restart.
- **Limit:** if the late coordinator had an uncommitted revision at the power cut, the restart quorum is still needed. Nothing tells that from a committed one.
- **Test:** `LostEntriesTest.ReturnOfAllCoordinatorsConfirmsARestartThatLostNothing`.

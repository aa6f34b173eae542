# The pause after a failed salvage also delayed transfers

Status: fixed

- **Found by** the model tester `damage`.
- **Symptom:** `loss accept` repaired one member. The other two did not copy from it, and the next commit waited 108 s.
- **Cause:** a job whose sources were damaged made no attempt until its next salvage, after four times the last one's duration.
- **Fix:** transfers have a pause of their own: four times the failed transfer's duration, and at least `lag_timeout`.
- **Cost:** damaged sources are read up to their damage more often.
- **Test:** `LostSegmentTest.PauseAfterALongSalvageDoesNotDelayATransfer`.

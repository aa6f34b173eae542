# An upgrade kept undecided epochs

Status: fixed

- **Found by** the model tester `tools`.
- **Symptom:** after the upgrade from 0.3.0, an epoch that some ranks had finished was still open, although the guide says that it is
  aborted. A relaunch with the same `run_id` committed it with ranks of both launches.
- **Cause:** `StateMachine::begin_entry` aborted epochs only when the log left format 2.
- **Fix:** every change to log format 5 or a later one aborts the open and sealed epochs. The change from 3 to 4 replays as before,
  since logs of 0.4.0 can hold commits of such epochs.
- **Cost:** log format 5.
- **Tests:** `StateMachineTest.UpgradeAbortsUndecidedEpochs` and `UpgradeFromLogFormat3To4ReplaysWithoutAborts`.

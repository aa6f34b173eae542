# A rollback without force stopped a live run after a resumed owner had ended

Status: fixed

- **Found by** the model tester `peers`. A regression of [this fix](resumed-owner-is-fenced.md), in no release.
- **Symptom.** While an owner was paused, a second run committed. The owner resumed, and ended without another checkpoint.
  `container rollback` then replaced the state of the second run, which was alive.
- **Cause.** `ResumeOwner` overwrote the active run, so none was left after the owner.
- **Fix (log format 7).** The state keeps the displaced run until the next epoch or takeover. It is active again once the owner ends or
  exits, or once the leader logs `SuspendOwner` for the owner's silence. Until then, no verdict says that the owner is dead.
- **Cost.** One log entry per such silence.
- **Tests.** `*DisplacedRun*` in `TakeoverTest` and `RunTableTest`.

# A coded full transfer waited forever for a cancelled hedge

Status: fixed

Found by the simulator, at seed 108 of the profile `coded`, once [rotated cells](../../design/rotated-cells.md) had changed its schedule. The
[check for k fragments](../losses/accepted-loss-misses-coded-members.md) caused it, so no release has it.

**Symptom.** A transfer timed out after 30 s. Its source kept the segments and the loader's memory for good, so its later background fetches waited too.

**Cause.** The target's own fragment arrived after the source had hedged it. The first gathering then ended, which cancelled the hedges, but left them marked as pending. The second gathering waited for them.

**Fix.** Each gathering starts without pending requests.

**Test.** `ConversionTest.FullTransferEndsAfterALateFragmentOvertakesItsHedges`.

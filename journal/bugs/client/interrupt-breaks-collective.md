# An interrupt inside `open_checkpoint()` hung an MPI job's last checkpoint

Status: fixed

Found by the model tester of the leads. A signal's handler raised on both ranks while the coordinators were paused. The ranks then called different reductions.

**Cause.** An interrupted rank skipped its reduction, on the assumption that it would exit. In Python, a handler could also raise between the reduction and the
use of its result.

**Fix.** An interrupted rank joins the reduction, and the call fails on all ranks. The extension calls mpi4py without Python code around it, so no handler runs
there. Letting only the interrupted rank repeat its call was rejected: it may call `finish_run()` instead. A handler that raises between calls can still make
ranks differ in their calls, as with any MPI collective.

**Cost.** An interrupted rank waits until the others have entered the call, and have ended their own waits.

**Test.** `test_last_checkpoint_follows_an_interrupted_one` in `bindings/tests/test_collective_interrupts.py`.

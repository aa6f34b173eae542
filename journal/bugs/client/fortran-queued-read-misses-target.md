# Fortran's `queue_read` wrote to other memory than its target

Status: fixed

- **Found by** the model tester `modellers`.
- **Symptom:** with a vector subscript, or a section of a pointer to `cells%temperature`, both calls succeeded, and the target kept its
  old values or the process hung.
- **Causes:** gfortran 12 passes a temporary for a vector subscript even to a pointer argument, and frees it before the read. For the
  pointer's section it passes a wrong address, so the read overwrote other components.
- **Fix:** the argument is `asynchronous`, which makes a vector subscript a compile-time error. An array whose gfortran descriptor has a
  span above its element size is an invalid argument, as the reference already said for components.
- **Rejected:** `bind(c)` has the same wrong address, and `volatile` refuses ordinary sections. Reading at once would lose the
  concurrency, and move errors from `run_queued_reads` to `queue_read`.
- **Cost:** a whole pointer to a component, which worked, is refused too, since its descriptor looks like that of a section. `read` accepts both.
- **Tests:** the two Fortran tests in `bindings/tests/test_batched_reads.py`.

# Outcomes that a program never saw

## An unobserved `commit_async`

A program that exited after its last `commit_async` printed nothing if that epoch aborted. In C, C++ and Fortran the exit
could also drop unsent batches, and so cause the abort.

| Option | Why not, or why |
|---|---|
| block in the future's destructor | a discarded future would make the call synchronous, and deadlock a thread that drives several ranks |
| report when the client is destroyed | Fortran and Python programs often never destroy it |
| change the exit code | needs `_exit` in an exit handler, which skips the flush of the program's own files |
| **one registry in the library, checked at the last handle's destruction and at exit** | chosen: all four languages get it |

The cost is that `exit()` can wait as long as the epoch's timeouts. It says so after ten seconds.

## `permission_denied` for a committed epoch

Revoking a credential closed its connections. A finished rank then asked for the decision again, was refused, and recorded the
refusal as the outcome. Aborting the credential's epochs at the revocation does not help, since the commit can precede it and
the answer still be lost. A revoked writer may therefore ask for the decision of, or abort its part in, epochs below the
container's next number at the revocation. Any other refusal is reported as an unknown outcome, and is retried.

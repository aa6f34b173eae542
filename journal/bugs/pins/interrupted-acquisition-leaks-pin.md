# An interrupted acquire_snapshot() left a pin after a normal exit

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** With an agent, the pin stayed if the client was destroyed before the answer arrived.

**Cause.** The abandoned reader posts its release. The shutdown waited for that with a zero timer, which can fire before
posted callbacks.

**Fix.** The shutdown posts a callback of its own, and waits for it.

**Cost.** None.

**Test.** `ClientFaultsTest.ShutdownWaitsForCleanupThatIsOnlyPosted`.

# An empty epoch blocked readers after unnoticed drive failures

Status: fixed

- **Found by** the model tester `publication`.
- **Symptom:** the drives of two of three idle servers refused writes or hung. An empty epoch was decided, and new pins timed out.
- **Cause:** the seal of an empty epoch wrote nothing, so those servers reported it, but could not record the commit. No release
  has this bug, since none [waits for that record](../log-recovery/rebuild-aborts-returned-commit.md).
- **Fix:** a server reports the seal of an empty epoch only after a successful manifest write, and retries at each tick.
- **Cost:** one more manifest write per server and empty epoch.
- **Test:** `RebuildTest.EmptyEpochBlocksNoReaderWhileOneDomainCanWrite`.

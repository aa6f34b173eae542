# `delete_container` sent a cached name, and then always failed

Status: fixed

- **Found by** the model tester of the fixes, before their release.
- **Symptom:** a client that had opened a clone under its temporary name could never delete it under its final one.
- **Cause:** the deletion's condition took the name from the handle, which the client caches by id.
- **Fix:** it sends the name that the caller gave.
- **Test:** `ClientDeletesAContainerThatItOpenedUnderAnEarlierName`.

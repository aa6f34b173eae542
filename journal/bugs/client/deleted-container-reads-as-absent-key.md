# A key of a deleted container read as absent

Status: fixed

**Found by** the model tester `clients`.

**Symptom.** `table.get(key)` returned the default, and `key in table` was false, through a borrowed snapshot.

**Cause.** Servers answered `not_found` for the container, which is also the error for an absent key or object.

**Fix.** A snapshot's read gets `snapshot_released`, in every language. Python's `get` and `in` no longer catch
`KeyError`.

**Cost.** None.

**Test.** `test_deleted_container_is_not_an_absent_key_or_object` in `bindings/tests/test_epochs.py`.

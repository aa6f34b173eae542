# Object declarations bypassed the quota

Status: fixed

- **Found by:** the model tester `guards`.
- **Symptom:** epochs that only create objects stored 186 times the quota.
- **Cause:** the client counted them as 0 bytes.
- **Fix:** a rank that creates an object counts as adding data.
- **Cost:** above its quota, a container cannot create an empty object.
- **Test:** `test_created_objects_count` in `tests/system/test_quotas.py`.

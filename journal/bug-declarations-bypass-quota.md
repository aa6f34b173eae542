# Object declarations bypass the quota and the reserve

- **Found by:** the model tester `guards`.
- **Symptom:** epochs that only create objects stored 186 times the quota.
- **Cause:** the client counts them as 0 bytes, and `classify_record` treats every catalog record as a deletion.
- **Status: open.** No fix was attempted. It has no test yet.

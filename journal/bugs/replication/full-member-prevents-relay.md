# A full member kept a partitioned writer from relaying

Status: fixed

- **Found by** the model tester of the leads.
- **Symptom:** one member was full, and the writer could not reach a second. The epoch aborted after `unreachable_timeout`, although the third could have relayed.
- **Cause:** a member counted as a direct copy if its link worked, even if it had refused the batch.
- **Fix:** the decisions to skip a member and to relay now share one definition of a failed member.
- **Test:** `ProgressTest.FullMemberDoesNotPreventARelay`.

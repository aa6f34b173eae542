# A parallel copy with `--omit-lost` drops intact keys

Status: fixed

Found by the model tester of the tools.

**Symptom.** Two processes copied a coded container with one lost value. Both succeeded, and the copy lacked six intact keys.

**Cause.** Each process lists the source and divides its keys alone. One saw the lost key and one did not, so their ranges differed, and each range ended after its number of keys.

**Fix.** The ranks of a collective copy compare a fingerprint of their plans. With `--omit-lost`, the command's `run_id` includes it, so the coordinator admits only equal plans to the epoch. A range ends at the next
one's first key, and the copy fails if its number of keys has changed since the listing.

**Cost.** With `--omit-lost`, processes list the source before they join, so their listings must end within `stall_timeout` of each other.

**Test.** `test_ranks_with_different_plans_commit_nothing` in `tests/system/test_rollback.py`.

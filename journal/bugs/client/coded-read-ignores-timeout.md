# A coded read can outlast `unreachable_timeout` if a third member is silent or has a failing disk

Status: open

Found by the developers, when they repeated the script of [a peer's read errors](../losses/peer-read-error-flags-intact-replicas.md) on the merged fixes. Release 0.9.0 times out.

**Symptom.** Two members of a 4+2 group are dead, and a third is paused or fails its reads. With a timeout of 8 s, a read had not ended after 40 s, and in one run after 280 s. It keeps sending about 40 requests a second.
With three dead members it times out.

**Probable cause.** Since [progress is judged per item](../../design/write-progress.md), `ReadScheduler::update_timeout_start` restarts an item's timeout at any response of a tried member that has not failed that item four times.
A request that is abandoned, or that goes to a bypassed member, counts as no failure. This was not confirmed, and no fix has been tried.

**Why that change stays.** Before it, one short silence failed a long read. This bug needs three faults in one group.

**Test.** `test_coded_read_times_out_without_enough_members` in `tests/system/test_known_issues.py`.

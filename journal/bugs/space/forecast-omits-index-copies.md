# Pins could fill the disks, because the forecast omitted the index copies

Status: fixed

- **Found by** the simulator's coded profile, in 7 of 1,200 seeds. All had segments of 8 KiB, with one fragment each.
- **Symptom:** no pin was refused, and a checkpoint aborted with `no_space`.
- **Cause:** the forecast allows 10% above the segments' size. Index copies add 26% to values of 16 bytes, and at least 4 KiB to each segment.
- **Fix:** each analysis adds the copies to the retained bytes. Quotas still omit them.
- **Test:** `IndexCopierTest.CopiesCountTowardTheRetainedBytes`.

# The name digest and `absent_at`

## Problem

A salvage cannot know what a lost key range contained, so it marks the group's catalog, and every object id that the group may have
records of. Two results were safe, but useless:

- Three lost disks of 12 destroyed 2 of 256 groups, which held no name. Every later checkpoint was readable, but `ls` and `export`
  failed until `loss discard`, which is refused while the job runs. With 50 objects and 4,000 groups, a lost group holds a name with a
  probability of about 1%.
- None of 32 tables could be listed that an intact epoch had created after a lost, released one. With the lost epoch retained, 27 could.

Both came from inference: the store had no record of what existed, and concluded it from what it could not find.

## Which names exist

| Option | Verdict |
|---|---|
| the epoch of each group's last catalog change | wrong: each declaration overwrites the earlier entry, so a later loss also takes older names |
| a sum per group and retained epoch | would answer a lookup from one group, but the log state grows with groups times epochs |
| a second catalog in other groups | also recovers definitions, but doubles the declarations, needs a backfill, and fails when an epoch is lost everywhere |
| one comparison, at `loss accept` | no change to readers, but a job that declares its hidden names again would stay unlistable |
| **one 64-bit sum of name hashes per retained epoch** | built |

The seal already reads each declared name's previous entry, so it reports the difference. A group whose names stay the same reports
nothing, and the leader only tests a null pointer in its loop over the certificates. `ContainerInfo` has one entry per change that a
retained epoch needs. Servers already store that message, so `cluster rebuild-log` restores the sums with no code of its own.

A listing or lookup that meets a marker lists the surviving names of an exact epoch, once per process, and compares the sum. A writer
passes the proof to the seal as `absent_at`: the previous entry counts as absent if the group has no marker above that epoch. New names in a
lost group thus keep the sum exact.

### A flaw in the first design

If the seal cannot tell whether a declared name existed, it assumes so and adds nothing. The sum then matches again once the job has
declared every hidden name. On paper that looked safe, since a wrong assumption gives a mismatch. It is not: if the name was new, and a
second loss takes its entry, **the survivors match the sum, and the name reads as absent.**

| Repair | Verdict |
|---|---|
| add the hash instead | safe, but a hidden name then counts twice, and the sum never matches |
| a flag in the entry, with a second hash | exact, but every later declaration must carry it, or the flaw returns |
| **store the first epoch with an assumption** | built: a match counts only if no marker is at or above that epoch |

`test_second_loss_of_a_name_that_the_digest_lacks_is_reported` has the schedule.

### Setting the sum

It is unknown after an upgrade and after `rebuild-log --commit`, and wrong after a discard, rollback or import that gives up hidden names.

| Option | Verdict |
|---|---|
| servers report whole sums at the seal | needs a report of every group, which the commit of a small epoch does not await |
| a rank lists before its finish | delays the commit, and the replacing epoch's own assumptions would spoil the result |
| **a rank lists its epoch after the commit** | built; one mechanism for all cases. If it fails, the old state remains, which is safe. An unknown sum is tried again after the next commit. |

## When a name was created

A catalog entry has `absent_at`, and later declarations copy it. A writer reads at a lower bound, so the statement is weak: the name was
absent at that epoch *or a later one*. That still means that no epoch up to it has written the object's present data.

`loss accept` takes the **lowest** value among all surviving entries of a name, and the salvage erases the markers up to it. The value
of the newest entry would be wrong, since a retained epoch can have an earlier object of that name. The creation epoch would be wrong too,
since the later of two overlapping creators would hide the earlier one's lost writes. A damaged group refuses reads, so its loss report
carries the values of its own entries. Without that, the names of those groups would stay marked, like 5 of the 32 tables before.

## What stayed

- The exact listing in `loss accept`. A checkpointer opens an epoch while the previous one is undecided, so `absent_at` is then too low
  for a loss of that one. Entries of earlier releases have no value.
- The replacement record. The container's attribute names have no digest, and released formats need it. It now also states that the lost
  names' records are erased, which ends the conflict of two concurrent epochs that create such a name.

The remaining limits are in [the bug's file](../bugs/losses/unnamed-records-remain.md#limits).

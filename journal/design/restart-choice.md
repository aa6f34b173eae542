# A restart never goes back by inference

Until 0.8.0, a takeover after `loss accept` searched for the newest intact epoch. It used three fields of the `before-loss` snapshots, the
last `independent` epoch of an owner, the replacement record, and a read of each candidate. Five bugs in a row each added a case to that
search. In 0.8.0 it still loaded [step 1 instead of 4](../bugs/losses/late-loss-skips-full-checkpoints.md), [instead of 19](../bugs/losses/lost-attributes-skip-checkpoints.md),
and [instead of an import](../bugs/losses/confirmed-commit-is-no-full-checkpoint.md), and a checkpoint [without one array](../bugs/losses/discard-without-snapshot-hides-object.md).

The search cannot be right. Only a job's own reads define what is intact for that job, and they already fail with `data_lost`.

| Option | Verdict |
|---|---|
| store whether each epoch is a full checkpoint | the step 19 case consists of full checkpoints, and still skips them |
| the job names its restart epoch | a requeued job has the same arguments, and would go back at every launch |
| the operator runs `rollback` | remains possible, but copies 60 TB with the operator's processes instead of the job's 20,000 |
| `loss accept` chooses | the salvage may still recover the data, and a running job may still overwrite it |
| the operator logs a choice, which the next takeover copies and any commit ends | chosen; an operator is present anyway, since commits wait for `loss accept` |

The cost is one more command after a loss that a relaunch needs.

## Details

- **The job restarts from the copy.** The first design pinned the chosen epoch N, as 0.8.0 did. With `--omit-lost`, the job would then read the very
  attributes that the copy omits, and its first epoch would have to be `independent`. Taking over again after the copy leaves one rule: a takeover
  pins the highest committed epoch. The second takeover names the generation of the first, so it cannot take the container back from a later launch.
- **The choice stores the highest committed epoch,** although a commit clears it. `rebuild-log --commit` adds a commit without applying one.
- **`--omit-lost` is consent to a list.** A later `loss accept` clears it, or an unattended launch would omit what nobody has seen.
- **Keys are omitted like attributes.** The listing of a key-value object stays lost until the object is deleted, so a job with a log table would
  have no remedy otherwise. Array elements are not: a fill value in their place is a wrong answer, and dropping the array needs a read of all data by
  every launch before its ranks can agree on a plan.
- **The command reads the chosen epoch,** if the container has had a loss. A launch that finds the loss instead has already waited in a batch queue.
- **The upgrade.** Ignoring the old snapshot fields is safe where the newest epoch fails to read. The epoch of a 0.8.0 `loss discard` reads without an error,
  though, and nobody confirmed its deletions. Converting the snapshot into a choice would repeat the inference, so the upgrade logs a choice
  without an epoch, which stops each launch until the operator has made one.

## Which epoch last wrote an object

A checkpoint keeps the objects that it does not write, so an optional field of an earlier launch loads as if it were current.

| Option | Verdict |
|---|---|
| servers return the epoch of the newest record | asks every group, and a copy could not keep the value |
| the coordinator's write history | it has only the newest state, forgets objects at its limit, and is lost with the log |
| a further record per updated object and epoch | tells a `require_array` from a write, but needs its own handling in deletions, loss markers and full drives |
| a field of the catalog entry | chosen: every rank that updates an object already sends that record, so it adds 3 to 5 bytes and no request |

The highest rank's catalog record is the visible one, and that rank may have had nothing to write. Requiring an object therefore counts as writing it.

If a copy stamped every object with its own epoch, the outdated field would be current again. If it kept every value, no object would be. So the copy
replaces only the source's number by its own. A clone reports 0 for the older objects, since a number of another container could equal a later epoch of its own.

# After `loss accept`, declaring a name marked new data as lost

Status: fixed

Found by the model testers `control` and `tools`.

**How it showed.** Two overlapping epochs declared one name after a loss, and both committed; the keys of the first then read as
`data_lost`. Separately, a new tree of `put-files` with several threads could not be listed, exported or cloned.

**Cause.** A rank that finds a name lost writes a `kLostKeys` record, which covers all earlier epochs, including those that commit after
its lookup. A deletion by another rank of the same epoch did not end that record, since other ranks' records count as later.

**Fix.** The declaration has `expects_no_object`, so the later epoch aborts. A rank's marker stands only for earlier epochs, so a
deletion by any rank of its epoch erases it. Repeating the deletion in each thread of `put-files` would have left the same fault in
every job in which one rank deletes.

**Cost.** One abort if two epochs overlap in which a lost name is first declared.

**Tests.** In `tests/system/test_lost_names.py`: `test_declaration_does_not_mark_an_overlapping_commit_as_lost`,
`test_deletion_by_one_rank_ends_the_loss` and `test_new_file_tree_has_no_lost_data`.

The last replaces the tester's `put-files` script, which expects `verify` and `export` to succeed directly after the new tree.
They now [rightly fail](lost-data-reads-as-absent.md), because `put-files` keeps other objects, and the lost epoch may have created some. The
test lists the block object directly, and then runs the same commands after `loss discard`, which leaves that object's markers unchanged.

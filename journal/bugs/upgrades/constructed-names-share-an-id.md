# Constructed names shared their data in a container from 0.2.0

Status: fixed

Known from [the design](../../design/object-ids.md). The model fixer `storage` constructed two ASCII names of 400 bytes with one XXH3 hash.

- **Symptom:** a write to one object appeared in the other, and deleting either name erased both.
- **Cause:** such a container keeps its XXH3 data ids. The two catalog entries are in different groups, so no server sees both.
- **Fix:** clients index the container's names by id (`LegacyIdIndex`). Creating a second name of an id fails with `conflict`, and
  deleting it does nothing. If both exist, opening either fails, and deleting one marks the other's data as lost.
- **Cost:** only in containers from 0.2.0 or earlier. A snapshot's first object, and an epoch's first creation or deletion, list all
  names, and so need every group to be readable. A clone has SHA-256 ids, and no such cost.

## Final fix

`epochstore upgrade` [rewrites](../../design/container-rewrite.md) such containers with SHA-256 ids, and clients refuse them until then. The index above is deleted.
`check_names_with_one_old_id_are_independent` in `test_upgrade.py` runs the schedule below.

## What the first fix left

An `independent` epoch that deletes one name of a constructed pair erases the other, if an undecided epoch of another process creates that one.

The model fixer `salvage` built a fix: deleting an absent name erases no data, and the seal aborts that epoch if the name exists by then.
The test passed, but an ordinary pipelined job aborted, in which one process creates a name and another deletes it in the next epoch. That is
worse than a bug that needs constructed names, so the fix was not kept.

| Other options, not built | Verdict |
|---|---|
| SHA-256 ids for new objects, with the scheme in the catalog entry | ranks that re-create an old object without a barrier disagree, so ordinary epochs abort |
| a hidden catalog entry per id, which the seal checks | every listing, the salvage and the conflict check would have to skip it, and existing objects have none |
| the deleting rank waits until all lower epochs are decided, and lists the names again | a job that finishes its epochs out of order would deadlock on any deletion of an absent name |

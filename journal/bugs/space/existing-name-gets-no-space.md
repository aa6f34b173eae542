# Creating an existing container or snapshot failed with `no_space`

Status: fixed

- **Found by** a model's review of [this fix](manifest-blocks-deletion-on-full-disk.md). The model fixer `requests` found the same for
  full coordinator drives.
- **Symptom.** On full drives the error was `no_space` instead of `already_exists`, on which create-or-open and `loss accept` rely.
- **Cause.** The check for space preceded the lookup of the name.
- **Fix (log format 7).** Only a new name is refused for space, and `loss accept` can mark an existing snapshot. Earlier entries apply as before.
- **Cost.** On full drives, the error omits the name.
- **Tests.** `LogSpaceTest.*` and `FullServerTest.CreatingAnExistingContainerReportsThatItExists`.

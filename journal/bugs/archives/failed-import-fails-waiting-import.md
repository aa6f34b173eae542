# A failed `import` deleted the container in which another job waited

Status: fixed

Found by the model tester `encodings`. No release had it.

**Symptom.** After an import was cancelled, a rank of its relaunch exited with "container 2 was deleted".

**Cause.** The failed process [deleted the container that it had created](failed-import-leaves-container.md) if that seemed
unused. The log has no record of a process that has opened a container and not yet joined an epoch.

**Fix.** The deletion is reverted.

**Rejected.** Creating the container again in the waiting import: any other program between `open_container` and `open_epoch`
would still fail.

**Cost.** A failed import or clone leaves an empty container, as in 0.4.0.

**Test.** `test_cancelled_import_keeps_the_container_of_another_job` in `tests/system/test_archives.py`.

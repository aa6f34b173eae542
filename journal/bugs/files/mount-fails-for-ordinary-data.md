# The mount crashes, fails or blocks, and CDO cannot read groups

Status: open

Found by the model testers of the connectors and of the leads. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| 66,000 attributes prevent the whole mount. | HDF5 tracks the creation order of at most 65,535. |
| An array with 32 dimensions crashes it. | `H5Sselect_elements` apparently corrupts the heap at that rank. |
| CDO fails, crashes or misreports sizes for the mount or the export of a snapshot with groups. | It needs the root's dimensions to have the first ids, and both sort all groups' dimensions together. |
| A reader that is stopped and continued during a stall gets `EINTR`. | The mount answers every interrupted read after 1 s, not only those with a fatal signal. |
| Repeated interrupted reads use up its threads. | Their jobs keep running after the reply. |
| If the coordinators are down when the command ends, the mount replaces its exit code. | The failed release of the pin has precedence. |

**Test.** `test_mount_accepts_many_attributes` in `tests/system/test_known_issues.py` shows the first case.

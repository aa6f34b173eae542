# The mount crashed, failed or blocked, and CDO could not read groups

Status: fixed

Found by the model testers of the connectors and of the leads.

| Symptom | Cause | Fix |
|---|---|---|
| 66,000 attributes prevented the whole mount. | HDF5 tracks the creation order of at most 65,535. | An object with more is created without that order. |
| An array with 32 dimensions crashed it. | `H5Sselect_elements` corrupts the heap at that rank. | It selects a hyperslab. |
| CDO failed, crashed or misreported sizes for the mount or the export of a snapshot with groups. | It needs the root's dimensions to have the first ids. | Both define those first. |
| A reader that was stopped and continued during a stall got `EINTR`. | The mount answered every interrupted read after 1 s. | It answers only if the reader has a pending signal that asks it to terminate. Ctrl-C thus still reaches a program that handles it. |
| Repeated interrupted reads used up its threads. | Their jobs kept running after the reply. | A timer no longer ends a read, and a queued job whose request has ended is dropped. |
| If the coordinators were down when the command ended, the mount replaced its exit code. | The failed release of the pin had precedence. | Every command that reads a snapshot prints that as a warning. The mount still waits for the release's timeout. |

**Tests.** `test_many_attributes`, `test_array_with_32_dimensions`, `test_cdo_reads_the_root_group_beside_other_groups`, `test_only_a_terminating_signal_ends_a_stalled_read` and
`test_failed_release_keeps_the_exit_code_of_the_command` in `tests/system/test_mount.py`.

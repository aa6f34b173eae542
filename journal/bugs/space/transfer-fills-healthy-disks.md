# Transfers to a slow server filled the healthy servers' disks

Status: fixed

- **Found by** the model tester of the limits.
- **Symptom:** servers with room for five checkpoints retained two, but stored five, and 19 of 24 checkpoints aborted with `no_space`.
- **Cause:** an export keeps all segments of its replica, which hold every group's data. A background transfer to a slow server lasted many epochs, and nothing ended it.
- **Fix:** a source ends any transfer, salvage or batch stream that keeps more released bytes than its disk has available. The target repeats the transfer as an urgent one,
  so that it can end between two commits.
- **Rejected:** a limit of twice the available bytes. A writer used the rest between two checks.
- **Cost:** the ended transfer's bytes. On nearly full disks, a transfer that is slower than the commits does not end until they pause.
- **Test:** `TransferSpaceTest`.

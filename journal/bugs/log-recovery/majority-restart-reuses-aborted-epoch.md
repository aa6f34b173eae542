# A majority restart gave out the number of an aborted epoch again

Status: fixed

- **Found by** reasoning about the [majority restart](../../design/majority-restart.md), and reproduced by the model tester of the leads.
- **Symptom:** epoch 2 aborted while the servers and one coordinator were down, and a restart on an old disk lost that. The relaunch got number 2, and its first checkpoint
  aborted because the servers still had the earlier batches.
- **Cause:** joins and aborts wait for no witness, and the restart kept the old log's next number.
- **Fix:** the restart raises each container's next number by 100,000, as a rebuild does. It does so on intact disks too, which it cannot tell from old ones.
  [An explicit number](explicit-number-reopens-lost-abort.md) needed a further fix.
- **Cost:** the first commit with such a number closes all lower ones. That stops a program which numbers its own epochs in the same container, as after a rebuild.
- **Test:** `LostEntriesTest.NextEpochExceedsALostJoin`.

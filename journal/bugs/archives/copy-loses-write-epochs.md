# A clone or import makes a current field count as outdated

Status: fixed

Found by the model tester of the tools.

**Symptom.** After a checkpoint and one later `put`, a clone or an import gave all of the checkpoint's fields the write epoch 0. The modellers' test for an optional field then failed, and a
model would have reinitialized that field.

**Cause.** A copy into another container kept one bit per object: whether the source epoch itself wrote it. The source's numbers could equal later epochs of the target.

**Fix.** The distinct earlier write epochs become -1, -2 and so on, from the newest. No epoch has such a number, a copy of a copy keeps their order, and so does a signed comparison. The manifest
stores them in `write_epochs`, which 0.9.0 ignores. Its own archives still give 0.

Rejected: setting the top bit of the source's number, which collides in a copy of a copy; and numbers below the copy's epoch, of which epoch 1 has none.
The cost is that an unsigned comparison of the order in C or C++ sees such a value as newer, where it saw 0 before.

**Test.** `test_copies_keep_the_order_and_equality_of_write_epochs` in `tests/system/test_write_epochs.py`.

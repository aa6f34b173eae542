# Servers that still have a lost layout abort an epoch of a new one

Status: open

Found by a model tester of the fixes for lost replica moves. No fix has been tried.

**Symptom.** A majority restart loses a 3+2 layout, and a 4+2 layout gets its group ids. An epoch that writes before those servers have registered again aborts with "the batch has the code 4+2, but group 273 has 3+2". It repeated twice; the tester ran no control.

**Cause.** `WriteService::check_slot` returns a final error for another code, although its own map can be outdated. Another slot gets `kUnavailable`, which the writer retries.

**Test.** `CodedWriteTest.KnownIssueBatchOfAnotherCodeCanBeRetried`.

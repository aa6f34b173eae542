# Servers that still have a lost layout abort an epoch of a new one

Status: fixed

Found by a model tester of the fixes for lost replica moves.

**Symptom.** A majority restart loses a 3+2 layout, and a 4+2 layout gets its group ids. An epoch that writes before those servers have registered again aborts with "the batch has the code 4+2, but group 273 has 3+2". It repeated twice; the tester ran no control.

**Cause.** `WriteService::check_slot` returned a final error for another code, although its own map can be outdated. The lost layout had never been confirmed.

**Fix.** Another code gets `kUnavailable`, like another slot, and the writer retries.

**Test.** `CodedWriteTest.RefusesTheFragmentsOfAnotherSlotOrCode`.

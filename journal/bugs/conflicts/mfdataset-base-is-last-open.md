# An open in `preprocess` hid a conflict

Status: fixed

Found by the model tester `sources`.

**Symptom.** `open_mfdataset` returned epoch 1, but its `preprocess` had opened epoch 2. An increment of the result overwrote epoch 2.

**Cause.** Each open within the call moved the base, so the last one decided.

**Fix.** The base [rises when the call has returned](failed-mfdataset-moves-base.md), and to the oldest epoch of all overlapping reads.

**Cost.** While one thread is in such a call, another thread's snapshot of the same client raises the base only to that call's epoch.

**Test.** `test_later_open_in_preprocess_hides_no_conflict` in `bindings/tests/test_base_rule_matrix.py`.

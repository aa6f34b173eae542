# A retry that selected the same epoch again lost an update

Status: fixed

Found by the model tester `workers`, in an unreleased [attempt to commit beside a reference state](task-epochs-reach-wrong-client.md).

**Symptom.** In each attempt, a Dask task returned the dataset of one fixed epoch. The third attempt committed its increment over another run's commit.

**Cause.** A retry ignored an epoch that a task selected again by number or name, once the caller had read a newer one. The snapshot that the
manual recommends after an abort was such a read.

**Fix.** The rule is removed. No narrower one is safe: a caller that receives two epochs can increment either.

**Cost.** As in 0.6.0, a write beside a task's reference state needs `base_epoch` or `borrow_snapshot`.

**Test.** `test_retry_that_selects_an_earlier_epoch_again_hides_no_conflict` in `bindings/tests/test_base_rule_matrix.py`.

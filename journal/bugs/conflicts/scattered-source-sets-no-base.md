# A scattered or delayed source of `open_mfdataset` got no base

Status: fixed

Found by the model tester `sources`.

**Symptom.** After `open_mfdataset([dask.delayed(container)], parallel=True)`, or the same with `scatter`, a stale increment committed. So
did one of a container that only `preprocess` opened.

**Cause.** Pickling set the base only if the container itself was among the call's paths.

**Fix and cost.** The [results report their epochs](parallel-open-hides-conflict.md), so the form of the source does not matter.

**Tests.** `test_loop_loses_no_update` and `test_container_that_only_preprocess_opens_hides_no_conflict` in
`bindings/tests/test_base_rule_matrix.py`.

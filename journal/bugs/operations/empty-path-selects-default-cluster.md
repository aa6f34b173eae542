# An empty `--config` or `--directory` selected the cluster of `EPOCHSTORE_CONFIG`

Status: fixed

Found by the model tester of the operator's tools.

**Symptom.** `cluster down --directory "$UNSET"` stopped the default cluster.

**Cause.** The empty string stood for an absent option.

**Fix.** Both options refuse it.

**Test.** `test_empty_path_does_not_select_the_default_cluster` in `tests/cli/test_safeguards.py`.

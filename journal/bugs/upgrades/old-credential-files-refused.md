# Credential files of 0.2.0 with a removed setting no longer loaded

Status: fixed

Found by the model tester `tools`: after the documented upgrade, jobs failed with `unknown setting "spare_segment_retention_ms"`.

**Cause.** `credential issue` copies the cluster's settings into each file, and 0.4.0 refused two removed names everywhere.

**Fix.** A credential file may contain those two server settings. `cluster.toml` still may not, and other unknown names stay errors.
No cost.

**Test.** `ConfigTest.OnlyCredentialFilesMayHaveRemovedSettings`.

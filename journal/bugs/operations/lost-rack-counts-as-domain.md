# A lost rack counted as a failure domain, and removals waited without end

Status: fixed

- **Found by** the model tester of the operations.
- **Symptom:** with one of four racks lost and rebuilt, the code 2+2 was accepted, and its groups stayed degraded. The removal of a live
  rack never ended, under a healthy status. `node remove` also waited on after `node undrain`, and retired the server at its next drain.
- **Cause:** the checks counted every active server, and a lost one stays active. The removal's wait did not look at the server's state.
- **Fix:** the leader refuses a layout, drain or removal that would need a lost failure domain. If one is lost during a drain, the status
  has `too_few_failure_domains`. A removal or an addition ends with `conflict` once another command has undone it.
- **Test:** `LostFailureDomainPermitsNoCodeAndNoDrain`, `DrainWithoutATargetDomainIsAProblem`, `test_removal_ends_when_its_drain_is_undone`.

# Pipelined small commits took 150 ms each

Status: fixed

- **Found by** the model tester of the control plane. A regression of [postponed directives](../../design/commit-cost.md).
- **Symptom:** on 48 servers, finished epochs that write different keys committed 150 ms apart, against 14 ms in 0.8.0.
- **Cause:** an epoch behind an undecided one is sealed at once, so its servers report the base epoch of that time, which the certifier ignores. They heard of the
  predecessor's commit only through a probe or a heartbeat, and an overloaded leader sends no probes.
- **Fix:** when an epoch's certification begins, each of its servers that lacks the container's last change gets a directive. A commit that is not pipelined sends no further frame.
- **Test:** `SmallCommitTest.PipelinedCommitsWaitForNoPostponedDirective`.

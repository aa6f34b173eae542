# `loss accept` succeeded without a rebuild, or never ended

Status: fixed

Found by the model tester `unions`.

| Symptom | Cause | Fix | Test in `tests/cli/test_disk_failures.py` |
|---|---|---|---|
| A member crashed during the command, which exited with 0, while the loss still blocked commits. | A server lists no loss while it awaits a member, and the command took an empty list for completion. | The servers also list their undamaged replicas. The command succeeds only if one has the lost epochs, and otherwise fails after 10 s without a report. | `test_acceptance_fails_while_a_member_is_down` |
| One member lacked space, and the command never ended, although the others had enough. | It addressed only the first reporting server, and waited for the end of every report. | A report says whether that server's last repair failed. The command prefers another server, and ignores such a report once the group is rebuilt. | `test_acceptance_skips_a_member_without_space` |

**Cost:** two wire fields.

While every member lacks space, the command still waits, since a rebuild needs one more copy of the group. It used to do so silently, and now says why; see `test_acceptance_says_that_it_waits_for_space`.
Failing instead was rejected: a report keeps its error during the next attempt, so a long rebuild that succeeds would end the command too.

# Mutation checks

## Problem

Almost every seed passed from the first run on. That means either correct code or blind checks, and
only removing safeguards tells them apart.

## Results

These results predate 0.3.0, and cover the 27 mutations of that time. `tests/simulator/mutations.py` has grown since, and
the whole list has not been run again.

`tests/simulator/check_mutations.py` ran the 2,000 CI seeds on each mutation, and the unit tests of
the edited modules if the seeds passed. The seed is the lowest that failed before the run stopped;
it changes with the sources. Where the product checks a rule twice, the mutation removes both
checks, and the `_at_apply` variant only the one in the state machine.

| Safeguard removed | Caught by | As |
|---|---|---|
| `flush_at_seal` | simulator, seed 5 | no progress after the faults |
| `segment_directory_sync` | simulator, seed 1 | no progress after the faults |
| `manifest_sync` | simulator, seed 20 | no progress after the faults |
| `digest_comparison_at_commit` | simulator, seed 1 | wrong read |
| `digest_comparison_at_install` | simulator, seed 16 | wrong read |
| `two_copy_rule` | simulator, seed 659 | no progress after the faults |
| `completeness_of_certifying_replicas` | simulator, seed 10 | a commit with one valid certificate |
| `incarnation_check_at_apply` | simulator, seed 609 | a commit with one valid certificate |
| `incarnation_check` | simulator, seed 609 | a commit with one valid certificate |
| `abort_filter` | simulator, seed 1 | wrong read |
| `recovery_rule` | simulator, seed 73 | a container disappears |
| `recovery_asks_all_voters` | `consensus_test` | `ReplicatedLogTest.RecoveryWaitsForALeaderThatCountsALostAcknowledgement` |
| `removal_rule_at_apply` | `coordinator_test` | `StateMachineTest.RemovalNeedsTwoOtherCompleteMembersAtApplyTime` |
| `removal_rule` | simulator, seed 578 | no progress after the faults |
| `departure_wait` | `coordinator_test` | `MembershipTest.RemovalWaitsForEpochsOpenedBeforeTheLearner` |
| `dependency_check` | simulator, seed 6 | commit despite an aborted dependency |
| `catalog_check` | simulator, seed 3 | commit despite a conflict |
| `tombstone_horizon` | simulator, seed 18 | replicas differ |
| `retained_set_before_transfer` | simulator, seed 10 | replicas differ |
| `retained_check_on_reads` | simulator, seed 1 | wrong read |
| `completeness_check_on_reads` | simulator, seed 5 | a committed object is missing |
| `merge_across_a_pin` | simulator, seed 35 | wrong read |
| `key_tombstone_dropped_early` | simulator, seed 2 | wrong read |
| `object_tombstone_dropped_early` | simulator, seed 1 | wrong read |
| `block_checksum` | simulator, seed 16 | wrong read |
| `read_response_checksum` | simulator, seed 2 | a client decodes corrupt bytes |
| `closed_epoch_check` | simulator, seed 1 | a closed epoch is opened |

All 27 are caught: 24 by the simulator, and 3 only by unit tests. Lost data mostly appears as a lack
of progress, since a replica that lacks committed data refuses to answer.

## Survivors in the simulator

- `retained_set_before_transfer` survived the first version. It needs a server that learns that it
  lags, loses the coordinators, and only then reaches its peers, and a read of exactly that server
  at an epoch that is no longer retained. The `delay_catch_up` fault and direct probes of replicas
  were added for it.
- `incarnation_check` and its `_at_apply` variant let a commit count a copy that was destroyed after
  its report. To a client that is the same as the loss of one replica just after the commit, which
  the system survives. Only a second loss would show it, and that is outside the fault model.
- `completeness_of_certifying_replicas` lets a replica certify an epoch without its predecessors.
  Those already have two copies, so by reasoning one loss still leaves a copy of everything.
  No client can see this or the previous mutation, so `CertificateChecker` now compares each commit
  with the seal reports and registrations on the network. It catches all three.
- `departure_wait` needs a skipped replica, a removal and a crash in one epoch, which about one
  membership seed in 5,000 has.
- `removal_rule_at_apply` is hidden by the planner, which checks the same rule before it proposes.
- `recovery_asks_all_voters` needs five voters and a specific schedule, which `consensus_test`
  scripts.

`two_copy_rule` and `removal_rule` took 659 and 1,077 seeds here, and 95 and 133 with an earlier
workload, so the 2,000 CI seeds have little margin for them.

## What failed

The script first named the wrong unit test. With `--gtest_fail_fast`, skipped tests also print a
`RUN` line, so the last such line is not the failure. The same unrelated test "caught" three
mutations, which gave it away. The script now also requires the unmodified unit tests to pass.

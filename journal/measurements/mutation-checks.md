# Mutation checks

## Problem

Almost every seed passed from the first run on. That means either correct code or blind checks, and
only removing safeguards tells them apart.

## Results

Of 102 mutations, 34 fail within the first 100 seeds, 56 in a unit or system test, and 10 in a test on real processes.
Survivors: 1. Without a result: 1. The run had five parts, on the commits from `91cc9cb` to `22dd595`, and a seed's number changes
with the sources. The table has the first check that failed, so a later seed may also notice what a test caught.
Where the product checks a rule twice, the mutation removes both checks, and the `_at_apply` variant only the one in the state machine.

| Safeguard removed | Caught by |
|---|---|
| `conflict_check` | simulator, seed 28 |
| `age_by_wall_clock` | simulator, seed 9 |
| `age_keeps_duration` | simulator, seed 19 |
| `age_keeps_one_per_interval` | simulator, seed 8 |
| `age_releases_old_epochs` | simulator, seed 9 |
| `rollback_deletes_other_objects` | simulator, seed 53 |
| `rollback_erases_earlier_data` | simulator, seed 4 |
| `rollback_keeps_elements_unwritten` | simulator, seed 7 |
| `lowest_read_epoch` | simulator, seed 67 |
| `flush_at_seal` | simulator, seed 10 |
| `segment_directory_sync` | simulator, seed 1 |
| `spare_file_epoch_order` | `SparePoolCrashTest.ScanFindsNoStaleBatch` |
| `manifest_sync` | simulator, seed 4 |
| `digest_comparison_at_commit` | simulator, seed 1 |
| `digest_comparison_at_install` | simulator, seed 1 |
| `two_copy_rule` | simulator, seed 1 |
| `completeness_of_certifying_replicas` | simulator, seed 1 |
| `incarnation_check_at_apply` | `StateMachineTest.RemovalNeedsTwoOtherCompleteMembersAtApplyTime` |
| `incarnation_check` | simulator, seed 34 |
| `abort_filter` | simulator, seed 2 |
| `recovery_quorum` | `RecoveryScheduleTest.TwoEmptyDisksWaitForTheLastCopyOfAnEntry` |
| `recovery_nonce` | `RecoveryScheduleTest.AnswerToAnEarlierProcessDoesNotCount` |
| `recovery_with_two_empty_logs` | `RecoveryScheduleTest.TwoEmptyDisksWaitForTheLastCopyOfAnEntry` |
| `recovery_second_round` | `RecoveryScheduleTest.EntryThatCommitsBetweenTheTwoRoundsSurvives` |
| `recovery_self_vote` | `RecoveryScheduleTest.LostVoteIsNotCastAgain` |
| `recovery_vote_filter` | `RecoveryScheduleTest.EntryThatCommitsBetweenTheTwoRoundsSurvives` |
| `confirmed_term_for_recovery` | `RecoveryScheduleTest.InterruptedRecoveriesDoNotIncrementAnUnconfirmedTerm` |
| `confirmed_term_for_election` | `ReplicatedLogTest.VotersAgreeAndRecoverUnderRandomFaults` |
| `durable_term_before_sending` | `RecoveryScheduleTest.ProbeIsAnsweredOnlyOnceItsTermIsDurable` |
| `removal_rule_at_apply` | `StateMachineTest.RemovalNeedsTwoOtherCompleteMembersAtApplyTime` |
| `removal_rule` | `StateMachineTest.RemovalNeedsTwoOtherCompleteMembersAtApplyTime` |
| `departure_wait` | `MembershipTest.RemovalWaitsForEpochsOpenedBeforeTheLearner` |
| `retention_of_replicated_epoch` | `ReplicationTrackerTest.CommitsTwoCopiesWithoutARepairAndRetainsTheReplicatedEpoch` |
| `base_replication_at_commit` | `ReplicationTrackerTest.DefersAServerThatIsDownAndKeepsTheEpochFromBefore` |
| `deferral_rotation` | `ReplicationTrackerTest.FirstJoinFixesTheModeAndSuccessiveEpochsRotate` |
| `late_member_check` | `ReplicationTrackerTest.LateCopyIsDegradedAndMakesTheNextEpochImmediate` |
| `third_copy_before_release` | `ReplicationTrackerTest.CommitsTwoCopiesWithoutARepairAndRetainsTheReplicatedEpoch` |
| `repair_of_deferred_batches` | `ReplicationTrackerTest.FindsABatchThatOnlyTheDeferredMemberHas` |
| `dependency_check` | simulator, seed 19 |
| `catalog_check` | simulator, seed 2 |
| `tombstone_horizon` | simulator, seed 31 |
| `rewritten_epochs_in_transfer` | `StoreModelTest.MatchesModelAcrossCrashes` |
| `omitted_epochs_of_newer_source` | simulator, seed 8 |
| `omitted_epochs_at_install` | simulator, seed 26 |
| `digest_of_omitted_epochs` | `StoreTest.ImportFailsIfTheBatchesOfAnOmittedEpochAreGone` |
| `certified_epochs_above_a_gap` | `WaitingReplicaTest.KeepsEpochsThatAnEarlierProcessMayHaveCertified` |
| `timeout_of_hung_source` | `CatchUpTest.OtherSourceSuppliesTheShareOfASourceWhoseDiskHangs` |
| `drive_size_tolerance` | `UpgradedPlacementTest.EqualDrivesAreWeighedAgainstLaterOnes` |
| `quota_before_commit` | simulator, seed 16 |
| `analysis_before_quota_abort` | simulator, seed 16 |
| `hold_release_without_space` | `InstalledBatchesTest.HoldsEndAtOnceIfAWriteFindsNoSpace` |
| `retained_set_before_transfer` | `CatchUpTest.TransferWaitsForTheSourcesLogIndex` |
| `retained_check_on_reads` | simulator, seed 1 |
| `completeness_check_on_reads` | simulator, seed 2 |
| `merge_across_a_pin` | simulator, seed 5 |
| `hole_in_pending_batches` | `StoreModelTest.MatchesModelAcrossCrashes` |
| `entry_in_hole` | `StoreModelTest.MatchesModelAcrossCrashes` |
| `key_tombstone_dropped_early` | simulator, seed 1 |
| `object_tombstone_dropped_early` | simulator, seed 1 |
| `block_checksum` | simulator, seed 6 |
| `read_response_checksum` | simulator, seed 2 |
| `object_id_separation` | simulator, seed 47 |
| `closed_epoch_check` | simulator, seed 1 |
| `route_fence` | `RouteFenceTest.RefusesExactlyTheRelayedRequestsOfEarlierAttachments` |
| `route_fence_per_credential` | `RouteFenceTest.ACredentialFencesNoClientOfAnotherCredential` |
| `late_call_needs_decision` | `CoordinatorRelayTest.OnlyADecisionAnswersACallThatArrivedAfterItsRequestWasSent` |
| `refused_finishes_sent_alone` | `CoordinatorRelayTest.OneRefusedFinishDoesNotRefuseTheOthers` |
| `merged_key_writes` | `CoordinatorRelayTest.OneRefusedFinishDoesNotRefuseTheOthers` |
| `merged_heartbeats` | `AgentSessionTest.AMergedHeartbeatRenewsTheLeaseOfEachProcess` |
| `call_order_across_routes` | `AgentSessionTest.ACallThroughANewAgentDoesNotOvertakeADirectOne` |
| `agent_silence_below_lease` | `AgentSessionTest.APausedAgentDoesNotExtendTheConnectTimeout` |
| `probe_at_seal` | `CommitTest.DoesNotWaitForAKilledPausedOrCatchingUpReplica` |
| `probe_after_silence_report` | `PartitionTest.SilenceReportAloneSuspectsNoServer` |
| `third_copy_wait_limit` | `ReplicationTrackerTest.WallClockJumpDoesNotPostponeARepair` |
| `wait_after_a_missed_commit` | `StartSeconds/OutageTest.FetchesOnlyTheMissedBytesBeforeTheNextCommit/2` |
| `replicated_epoch_after_log_rebuild` | `RebuildTest.RetainsTheNewestEpochWithThreeCopiesWithoutItsSnapshot` |
| `owner_fence_after_log_rebuild` | `StaleLaunchTest.ItsOwnerGenerationIsNotReusedAfterARebuild` |
| `epoch_gap_after_log_rebuild` | `StaleLaunchTest.RebuiltLogHandsOutNoNumberThatWasJoined` |
| `client_fence_after_log_rebuild` | `StaleLaunchTest.NeitherJoinsNorTakesOverAfterARebuild` |
| `epoch_lost_in_log_rebuild` | `StaleLaunchTest.CommitOfAReusedNumberIsNotItsOwn` |
| `epoch_lost_in_log_backup` | `StaleLaunchTest.ReusedNumberSatisfiesNoDependency` |
| `lost_dependency` | `StaleLaunchTest.ReusedNumberSatisfiesNoDependency` |
| `abort_of_a_lost_epoch` | `StaleLaunchTest.AbortIsNotAnsweredWithTheCommitOfAReusedNumber` |
| `release_of_fenced_pin` | `OwnershipTest.TakeoverInAnEntryOfFormatVersion3KeepsThePin` |
| `restart_below_lost_names` | `RunsTest.NoEpochAboveLostNamesIsARestartCandidate` |
| `restart_below_an_earlier_loss` | `test_restart_returns_to_an_earlier_loss_if_its_recovery_is_lost` |
| `copy_of_restart_epoch` | `test_next_checkpoint_has_nothing_of_the_abandoned_epochs` |
| `erasure_conflict_of_lost_name` | `test_creation_after_a_loss_does_not_erase_an_undecided_epoch` |
| `remains_of_lost_name` | `test_names_of_a_lost_epoch_are_absent_after_recovery` |
| `later_loss_of_names` | `test_intact_replacement_record_does_not_hide_a_later_loss` |
| `cursor_stops_at_range_end` | `SalvageTest.SkipsEveryRangeOfDamagedIndexBlocksInASharedSegment` |
| `region_slices` | `ReadMemoryTest.SlicedReadOfAStridedRecordMatchesAModel` |
| `piece_memory_of_stalled_sender` | `WriteServiceTest.SlowSenderRepeatsItsWriteWithoutDelayingOthersAgain` |
| `heartbeat_held_by_agent` | `AgentSessionTest.AHeartbeatInAPausedAgentDoesNotDelayThoseOfAShortLease` |
| `deferral_through_agent` | no result |
| `verify_waits_for_third_copy` | `test_verify_waits_for_the_third_copy_of_a_deferred_commit` |
| `lock_holder_check` | `test_down_does_not_signal_another_program_that_locks_a_file_of_a_node` |
| `connections_of_retired_key` | `TcpNetworkTest.RetiringAKeyClosesOnlyItsConnections` |
| `tree_change_during_upload` | `test_tree_that_changes_during_the_upload_is_refused` |
| `file_open_for_writing` | `test_tree_that_changes_during_the_upload_is_refused` |
| `tree_without_files` | `test_bad_input_commits_nothing` |
| `checksums_of_repeated_export` | **nothing** |

## Survivors of all checks

| Mutation | Why it passed | Now |
|---|---|---|
| `merged_heartbeats` | no test kept a full host idle for longer than its leases | a test |
| `owner_fence_after_log_rebuild` | every stale launch kept its client, which the rebuild's id fences | a test with a new client |
| `abort_of_a_lost_epoch` | no test sent such an abort | a test |
| `later_loss_of_names` | the only test also lost the replacement's record | a test; its first two versions passed too, since every listing at the lost epoch itself fails |
| `checksums_of_repeated_export` | each tested damage changes the file's `ctime`, which makes the export read it anyway | `test_repeated_export_repairs_damage_that_keeps_the_file_times`, which fails with the mutation |

## Cost

A mutation that the simulator misses used to cost 2,000 seeds, about 400 CPU seconds, before any test ran. With 100 seeds first,
the first 68 mutations took half an hour with four jobs on a loaded machine. A survivor still costs about six minutes.

## Survivors in the simulator

These notes are from the first 27 mutations, before 0.3.0.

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

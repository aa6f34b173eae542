"""Source edits that each remove one safeguard. Whitespace in `original` matches any whitespace."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Edit:
    path: str
    original: str
    replacement: str


_AGENT_SESSION = "src/client/agent/agent_session.cc"
_COORDINATOR_RELAY = "src/agent/coordinator_relay.cc"
_ROUTE_FENCE = "src/coordinator/state/route_fence.cc"
_SERVER_PROBER = "src/coordinator/leader/server_prober.cc"
_RECOVERY = "src/consensus/recovery.h"
_REPLICATED_LOG = "src/consensus/replicated_log.cc"
_ACCEPT_ANY_INCARNATION = Edit(
    "src/coordinator/state/membership.cc",
    "processes_[server].incarnation() == incarnation;",
    "true;",
)
_SKIP_REMOVAL_WITNESSES = Edit(
    "src/coordinator/state/membership.cc",
    "if (complete_copies.count_copies() < kMinCopyCount) return false;",
    "",
)

MUTATIONS: dict[str, list[Edit]] = {
    "conflict_check": [
        Edit(
            "src/coordinator/state/container.cc",
            "RETURN_IF_ERROR(abort_on_conflict(epoch, context));",
            "",
        )
    ],
    "age_by_wall_clock": [
        Edit(
            "src/coordinator/state/container.cc",
            "time.set_uptime_ms(context.uptime_ms - context.outage_ms);",
            "time.set_uptime_ms(context.unix_ms);",
        )
    ],
    "age_keeps_duration": [
        Edit(
            "src/coordinator/state/age_rules.cc",
            "interval + count_earlier_intervals(rule) >= current_interval",
            "interval + count_earlier_intervals(rule) > current_interval",
        )
    ],
    "age_keeps_one_per_interval": [
        Edit("src/coordinator/state/age_rules.cc", "previous_interval = interval;", "")
    ],
    "age_releases_old_epochs": [
        Edit(
            "src/coordinator/state/age_rules.cc",
            "uptimes_ms.rbegin()->second / rule.interval_ms();",
            "0;",
        )
    ],
    "rollback_deletes_other_objects": [
        Edit(
            "src/client/copy/copy.cc",
            "for (const ObjectInfo& object : previous_.objects) names.push_back(object.name);",
            "",
        )
    ],
    "rollback_erases_earlier_data": [
        Edit(
            "src/client/copy/copy.cc",
            "task.part_index != 0 && previous->array == object.array",
            "previous->array == object.array",
        )
    ],
    "rollback_keeps_elements_unwritten": [
        Edit(
            "src/client/copy/block.cc",
            "unwritten_count == 0 ? Coverage::kAll : Coverage::kPartial;",
            "Coverage::kAll;",
        )
    ],
    "lowest_read_epoch": [
        Edit(
            "src/coordinator/state/write_history.cc",
            "read_epoch = std::min(epoch, read_epoch.value_or(epoch));",
            "read_epoch = std::max(epoch, read_epoch.value_or(epoch));",
        )
    ],
    "flush_at_seal": [
        Edit(
            "src/storage/segment/segment_file.cc",
            "record_result(co_await context_.disk.sync_file(segment_->get_name()));",
            "record_result(Status());",
        )
    ],
    "segment_directory_sync": [
        Edit(
            "src/storage/segment/segment_file.cc",
            "record_result(co_await context_.disk.sync_directory());",
            "",
        )
    ],
    "spare_file_epoch_order": [
        Edit("src/storage/segment/spare_pool.cc", "|| spare->epoch >= position.epoch", "")
    ],
    "manifest_sync": [
        Edit(
            "src/storage/manifest/manifest_file.cc",
            "status = co_await context_.disk.sync_file(name);",
            "",
        )
    ],
    "digest_comparison_at_commit": [
        Edit("src/coordinator/commit/certifier.cc", "tally_->get_sum() != expected_ ||", ""),
        Edit(
            "src/coordinator/state/certificates.cc",
            "if (sum == expected) return",
            "if (true) return",
        ),
    ],
    "digest_comparison_at_install": [
        Edit(
            "src/storage/write/pending_batches.cc",
            "get_durable_digest(replica, epoch) != expected",
            "get_durable_digest(replica, epoch).batch_count == 0",
        )
    ],
    # The commit still reports two copies, so only their absence can reveal this.
    "two_copy_rule": [
        Edit(
            "src/coordinator/commit/seal_tally.cc", "copy_count < kMinCopyCount", "copy_count < 1"
        ),
        Edit(
            "src/coordinator/state/certificates.cc", "copy_count < kMinCopyCount", "copy_count < 1"
        ),
        Edit(
            "src/coordinator/state/certificates.cc",
            "std::min(copies.min_copy_count, copy_count)",
            "std::min(copies.min_copy_count, std::max(copy_count, 2U))",
        ),
    ],
    "completeness_of_certifying_replicas": [
        Edit("src/coordinator/commit/seal_tally.cc", "may_certify && entry.is_complete}", "true}")
    ],
    "incarnation_check_at_apply": [_ACCEPT_ANY_INCARNATION],
    "incarnation_check": [
        _ACCEPT_ANY_INCARNATION,
        Edit(
            "src/coordinator/commit/commit_driver.cc",
            "void CommitDriver::handle_session_end(ServerId server) {",
            "void CommitDriver::handle_session_end(ServerId server) { return;",
        ),
    ],
    "abort_filter": [
        Edit(
            "src/server/replication/reconciler.cc",
            "context_.store.discard_epoch({id, group}, epoch);",
            "context_.store.install_epoch({id, group}, epoch,"
            " context_.store.get_durable_digest({id, group}, epoch));",
        )
    ],
    "recovery_quorum": [
        Edit(_RECOVERY, "get_recovery_quorum(voter_count_) -", "size_t{voter_count_ / 2} -")
    ],
    "recovery_nonce": [Edit(_RECOVERY, "result.nonce() != nonce_ ||", "")],
    "recovery_with_two_empty_logs": [
        Edit(_RECOVERY, "position != kInitialPosition", "position >= kInitialPosition")
    ],
    "recovery_second_round": [
        Edit(
            _REPLICATED_LOG,
            "(options_.voter); recovery_.emplace(",
            "(options_.voter); if (false) recovery_.emplace(",
        )
    ],
    "recovery_self_vote": [Edit(_REPLICATED_LOG, "get_raft_id(options_.voter);", "0;")],
    "recovery_vote_filter": [Edit(_REPLICATED_LOG, "if (!message.has_vote() ||", "if (true ||")],
    "confirmed_term_for_recovery": [
        Edit(_REPLICATED_LOG, "if (is_term_confirmed()) enter_new_term();", "enter_new_term();")
    ],
    "confirmed_term_for_election": [
        Edit(_REPLICATED_LOG, "(is_timeout_due && !is_term_confirmed())", "false")
    ],
    "durable_term_before_sending": [
        Edit(
            _REPLICATED_LOG,
            "void send_messages() { if (!is_vote_durable()) return;",
            "void send_messages() {",
        )
    ],
    "divergence_check": [
        Edit(_REPLICATED_LOG, "has_diverged(state_, get_known_commit_index(), message)", "false")
    ],
    "leader_id": [
        Edit(
            "src/consensus/raft_core.cc",
            "entry.set_leader_id(own_origin_.leader_id);",
            "entry.set_leader_id(1);",
        )
    ],
    "provisional_vote": [
        Edit(
            "src/consensus/raft_core.cc",
            "is_provisional_ || provisional_vote_term_ == state_.term",
            "is_provisional_",
        )
    ],
    "restart_quorum": [
        Edit("src/coordinator/state/witness_set.cc", "return lacks_witness &&", "return false &&")
    ],
    "restart_record": [
        Edit(
            "src/coordinator/leader/log_verifier.cc",
            "return witnesses_.has_recorded(server, revision);",
            "return !is_awaited(server);",
        )
    ],
    "finished_removal": [
        Edit(
            "src/coordinator/log_approver.cc",
            "if (is_removal_unfinished(log, roster))",
            "if (false)",
        )
    ],
    "contested_abort": [
        Edit(
            "src/coordinator/state/epoch_table.cc",
            "contested_abort_revision_ = context.revision;",
            "",
        )
    ],
    "removal_rule_at_apply": [_SKIP_REMOVAL_WITNESSES],
    "removal_rule": [
        _SKIP_REMOVAL_WITNESSES,
        Edit(
            "src/coordinator/placement/membership_planner.cc",
            "if (count_copies(group, witnesses) < required_count) {",
            "if (false) {",
        ),
        Edit(
            "src/coordinator/placement/membership_planner.cc",
            "if (count_copies(group, kept) < required_count) return;",
            "",
        ),
    ],
    "departure_wait": [
        Edit(
            "src/coordinator/placement/membership_planner.cc",
            "if (oldest_open_version_ < surplus->departure_version()) return;",
            "",
        )
    ],
    "retention_of_replicated_epoch": [
        Edit(
            "src/coordinator/state/container.cc",
            "retain_replicated_epoch(epoch, command, copies->min_copy_count, context);",
            "",
        )
    ],
    "base_replication_at_commit": [
        Edit("src/coordinator/commit/certifier.cc", "tally_->is_base_replicated()", "true")
    ],
    "deferral_rotation": [
        Edit(
            "src/coordinator/commit/deferral_planner.cc",
            "choice.eligible_members[index] = !is_behind;",
            "choice.eligible_members[index] = true;",
        )
    ],
    "late_member_check": [
        Edit(
            "src/coordinator/commit/deferral_planner.cc",
            "if (replication_.has_late_member(*container)) return std::nullopt;",
            "",
        )
    ],
    "third_copy_before_release": [
        Edit(
            "src/coordinator/commit/replication_tracker.cc",
            "entry.group, kReplicaCount);",
            "entry.group, kMinCopyCount);",
        )
    ],
    "repair_of_deferred_batches": [
        Edit(
            "src/coordinator/commit/certifier.cc",
            "should_search && tally_->get_sum() != expected_",
            "false",
        )
    ],
    "dependency_check": [
        Edit("src/coordinator/state/epoch_table.cc", "} epoch.add_dependency(dependency);", "}")
    ],
    "catalog_check": [
        Edit("src/server/sealer.cc", "report.set_catalog_conflict(state.verdict->conflict);", "")
    ],
    "tombstone_horizon": [
        Edit(
            "src/storage/transfer.cc",
            "after_epoch < replica.tombstone_horizon ? 0 : after_epoch",
            "after_epoch",
        )
    ],
    "rewritten_epochs_in_transfer": [
        Edit(
            "src/storage/transfer.cc",
            "if (segment->info.batch_epoch() != 0) continue;",
            "if (segment) continue;",
        )
    ],
    "omitted_epochs_of_newer_source": [
        Edit(
            "src/server/replication/replication_service.cc",
            "state.installed_through <= request.own_through_epoch();",
            "request.own_through_epoch() != 0;",
        )
    ],
    "omitted_epochs_at_install": [
        Edit("src/storage/transfer.cc", "table_.add_segments(id_, *std::move(own_segments));", "")
    ],
    "digest_of_omitted_epochs": [
        Edit("src/storage/transfer.cc", "if (!matching) {", "if (!matching) continue; if (false) {")
    ],
    "certified_epochs_above_a_gap": [
        Edit(
            "src/server/replication/reconciler.cc",
            "std::max(missing_epoch, initial_epochs_.at(replica.container));",
            "missing_epoch;",
        )
    ],
    "timeout_of_hung_source": [
        Edit("src/server/replication/commit_fetcher.cc", "kSkipIfLagging", "kFailFast"),
    ],
    "drive_size_tolerance": [
        Edit(
            "src/coordinator/state/membership.cc",
            "lower_bytes / kToleranceDivisor",
            "0 * kToleranceDivisor",
        )
    ],
    "quota_before_commit": [
        Edit(
            "src/coordinator/commit/commit_driver.cc",
            "command->has_commit_epoch() && quotas_",
            "false && quotas_",
        )
    ],
    "analysis_before_quota_abort": [
        Edit("src/coordinator/leader/quota_monitor.cc", "!space_.is_analyzed(container)", "false")
    ],
    "hold_release_without_space": [
        Edit(
            "src/storage/segment_store.cc",
            "if (status.code() == ErrorCode::kNoSpace) installed_.release_holds();",
            "",
        )
    ],
    "retained_set_before_transfer": [
        Edit(
            "src/server/replication/catch_up.cc",
            "CO_RETURN_IF_ERROR(co_await check_source_views(replica.container, *last_part));",
            "",
        )
    ],
    "retained_check_on_reads": [
        Edit("src/server/read/read_service.cc", "!container->is_retained(epoch)", "false")
    ],
    "completeness_check_on_reads": [
        Edit(
            "src/server/read/read_service.cc",
            "context_.is_replica_complete(*container, replica, epoch)",
            "context_.cluster.is_member(replica.group)",
        )
    ],
    "merge_across_a_pin": [
        Edit(
            "src/storage/aggregation/aggregation_schedule.cc",
            "views.push_back(last_view);",
            "if (views.size() > 5) views.erase(views.begin()); views.push_back(last_view);",
        )
    ],
    "hole_in_pending_batches": [
        Edit("src/storage/aggregation/aggregator.cc", "!usage.segment->has_pending_groups() &&", "")
    ],
    "entry_in_hole": [
        Edit("src/storage/read/version_cursor.h", "segment.info.holes().empty() ||", "true ||")
    ],
    "key_tombstone_dropped_early": [
        Edit(
            "src/storage/aggregation/liveness.cc",
            "hides_value || has_lost_keys_, key",
            "false, key",
        )
    ],
    "object_tombstone_dropped_early": [
        Edit("src/storage/aggregation/liveness.cc", "is_range_tombstone_needed_[index] ||", "")
    ],
    "block_checksum": [
        Edit(
            "src/storage/segment/segment_reader.cc",
            "checksums.read_fixed<uint32_t>() != compute_block_checksum(piece)",
            "checksums.has_failed() && piece.empty()",
        )
    ],
    "read_response_checksum": [
        Edit(
            "src/client/read/read_scheduler.cc",
            "compute_hash64(data->bytes.view()) == result.checksum()",
            "true",
        )
    ],
    "stored_block_checksums": [
        Edit("src/client/read/read_scheduler.cc", "data && has_valid_blocks &&", "data &&")
    ],
    "object_id_separation": [
        Edit(
            "src/protocol/data/object_id.cc",
            "return {reader.read_fixed<uint64_t>(), reader.read_fixed<uint64_t>()};",
            'return compute_hash128(name, domain.ends_with("data") ? 1 : 2);',
        )
    ],
    "closed_epoch_check": [
        Edit(
            "src/coordinator/state/epoch_table.cc",
            "request.epoch(); if (epoch <= container.highest_committed_epoch()) {",
            "request.epoch(); if (false) {",
        )
    ],
    "route_fence": [
        Edit(_ROUTE_FENCE, "!route.is_relayed() || route.attachment() == *highest", "true")
    ],
    "route_fence_per_credential": [
        Edit(_ROUTE_FENCE, "append_fixed(client, credential);", "static_cast<void>(credential);")
    ],
    "late_call_needs_decision": [
        Edit(_COORDINATOR_RELAY, "pending.is_late && !is_decision(response)", "false")
    ],
    "refused_finishes_sent_alone": [
        Edit(_COORDINATOR_RELAY, "&& may_concern_one_rank(response)", "&& false")
    ],
    "merged_key_writes": [
        Edit(
            "src/agent/request_sharing.cc",
            "*added.mutable_key_writes() = request.finish_epoch().key_writes();",
            "",
        )
    ],
    "merged_heartbeats": [
        Edit(
            "src/coordinator/leader.cc",
            "std::ranges::for_each(heartbeat.merged(), record_heartbeat);",
            "",
        )
    ],
    "call_order_across_routes": [Edit(_AGENT_SESSION, "return !direct_ ||", "return true ||")],
    "agent_silence_below_lease": [
        Edit("src/client/agent/agent_connection.cc", "max_silence_ = timeout;", "")
    ],
    "probe_at_seal": [
        Edit(_SERVER_PROBER, "awaited_servers[server]", "seal_wait < Duration::zero()")
    ],
    "probe_after_silence_report": [
        Edit(_SERVER_PROBER, "server.value >= monitor_.get_server_count() ||", "true ||")
    ],
    "third_copy_wait_limit": [
        Edit(
            "src/coordinator/commit/certifier.cc",
            "context.timeouts.max_third_copy_wait",
            "Duration::max()",
        )
    ],
    "wait_after_a_missed_commit": [
        Edit(
            "src/coordinator/commit/certifier.cc",
            "!rates.is_slow(server) && monitor_.has_missed_commit(",
            "false && monitor_.has_missed_commit(",
        )
    ],
    "replicated_epoch_after_log_rebuild": [
        Edit(
            "src/coordinator/log_restore/container_rebuild.cc",
            "retention.set_replicated_epoch(0);",
            ";",
        )
    ],
    "record_quorum_of_witnesses": [
        Edit(
            "src/coordinator/state/witness_set.cc",
            "return has_quorum(map, get_record_quorum_size, is_counted);",
            "return has_quorum(map, [](int) { return 1; }, is_counted);",
        )
    ],
    "record_of_a_witness_change": [
        Edit(
            "src/coordinator/leader/witness_planner.cc",
            "if (tracker_.get_recorded_revision() < *change_revision_) return;",
            "",
        )
    ],
    "epoch_hold_after_restart": [
        Edit(
            "src/coordinator/leader/log_verifier.cc",
            "if (is_confirmed_) propose_hold();",
            "",
        )
    ],
    "proof_of_an_unpublished_commit": [
        Edit(
            "src/coordinator/leader/witness_tracker.cc",
            "progress->first_revision != 0 && progress->first_revision < revision;",
            "revision != 0;",
        )
    ],
    "owner_fence_after_log_rebuild": [
        Edit(
            "src/coordinator/log_restore/log_rebuild.cc",
            "set_owner_generation(revision.number());",
            "set_owner_generation(0);",
        )
    ],
    "epoch_gap_after_log_rebuild": [
        Edit(
            "src/coordinator/log_restore/log_rebuild.cc",
            "info.next_epoch() + kSkippedIdCount",
            "info.next_epoch()",
        )
    ],
    "client_fence_after_log_rebuild": [
        Edit(
            "src/coordinator/state/container_runs.cc",
            "if (rebuild_id == get_rebuild_id(info_)) return {};",
            "if (true) return {};",
        )
    ],
    "epoch_lost_in_log_rebuild": [
        Edit(
            "src/coordinator/state/epoch_table.cc",
            "is_lost = epoch > rebuild.highest_committed_epoch();",
            "is_lost = false;",
        )
    ],
    "epoch_lost_in_log_backup": [
        Edit(
            "src/coordinator/state/epoch_table.cc",
            "current.open_unix_ms() != origin.open_unix_ms();",
            "false;",
        )
    ],
    "lost_dependency": [
        Edit(
            "src/coordinator/state/epoch_table.cc",
            "if (describe_lost_epoch(dependency, origin, container))",
            "if (false)",
        )
    ],
    "abort_of_a_lost_epoch": [
        Edit("src/coordinator/state/container.cc", "if (request.has_origin()) {", "if (false) {")
    ],
    "end_of_restart_choice": [
        Edit(
            "src/coordinator/state/container.cc",
            "replace_restart_choice(std::nullopt);",
            "",
        )
    ],
    "copy_of_restart_epoch": [
        Edit("src/client/api/restart.cc", "choice_ && !options_.replaces_contents", "false")
    ],
    "erasure_conflict_of_lost_name": [
        Edit("src/protocol/data/catalog.cc", "committed && change->expects_no_object", "false")
    ],
    "remains_of_lost_name": [
        Edit("src/client/cluster/lost_names.cc", "reader.read_varint() != 1", "false")
    ],
    "name_change_of_existing_object": [
        Edit("src/server/sealer.cc", "(previous || is_lost ? hash : 0)", "(is_lost ? hash : 0)")
    ],
    "loss_after_assumed_name": [
        Edit(
            "src/client/cluster/catalog_verifier.cc", "digest->first_assumed_epoch() != 0", "false"
        )
    ],
    "creation_before_loss": [
        Edit("src/storage/salvage/salvage_merger.cc", "*absent_at >= gaps.last_epoch", "true")
    ],
    "later_loss_of_names": [
        Edit(
            "src/client/cluster/lost_names.cc",
            "catalog.min_lost_name_epoch = epoch;",
            "catalog.min_lost_name_epoch = epoch + 1000;",
        )
    ],
    "report_exceptions": [
        Edit(
            "src/server/replication/reconciler.cc",
            "if (!impairment && is_complete_through(",
            "if (!impairment || is_complete_through(",
        )
    ],
    "directives_at_pin": [
        Edit(
            "src/coordinator/state/container_pins.cc",
            "context.changes.pinned_containers.insert(get_id());",
            "",
        )
    ],
    "cursor_stops_at_range_end": [
        Edit(
            "src/storage/read/version_cursor.cc",
            " && is_in_range(next.last_key);",
            ";",
        )
    ],
    "region_slices": [
        Edit(
            "src/server/read/region_reader.cc",
            "estimate_run_count(query.region) > kMaxSliceRunCount ||",
            "",
        )
    ],
    "piece_memory_of_stalled_sender": [
        Edit("src/server/write/piece_memory.cc", "if (is_stalled(sender)) return true;", "")
    ],
    "heartbeat_held_by_agent": [
        Edit(
            "src/client/agent/agent_session.cc",
            "if (is_lease_too_short()) repeat_calls_directly(/*only_heartbeats=*/true);",
            "",
        )
    ],
    "deferral_through_agent": [
        Edit(
            "src/client/agent/agent_transport.cc",
            "if (epoch->deferral) *body.mutable_deferral() = *epoch->deferral;",
            "",
        )
    ],
    "verify_waits_for_third_copy": [
        Edit(
            "src/cli/verify_command.cc", "RETURN_IF_ERROR(wait_for_replication(session, view));", ""
        )
    ],
    "lock_holder_check": [
        Edit(
            "src/cluster/local_cluster.cc", "RETURN_IF_ERROR(check_runs_node(*process, node));", ""
        )
    ],
    "connections_of_retired_key": [
        Edit(
            "src/runtime/network/key_ring.cc",
            "std::ranges::count(secrets, use.secret) == 0",
            "false",
        )
    ],
    "signal_before_takeover": [
        Edit("src/cli/archive/launch.cc", "RETURN_IF_ERROR(check_interrupt());", "")
    ],
    "tree_change_during_upload": [
        Edit(
            "src/client/files/put_files.cc",
            "return check_unchanged(scan_, [&] { return report_progress(*ranks_.front()); });",
            "return {};",
        )
    ],
    "file_open_for_writing": [
        Edit(
            "src/client/files/directory_scan.cc",
            "if (errno != EAGAIN) return",
            "if (true) return",
        )
    ],
    "tree_without_files": [
        Edit("src/client/files/directory_scan.cc", "if (!has_file_) return", "if (false) return")
    ],
    "checksums_of_repeated_export": [
        Edit(
            "src/archive/archive_writer.cc",
            "*recorded, Check::kChecksum)",
            "*recorded, Check::kVersion)",
        )
    ],
}

# The tests for the safeguards that only real processes reach.
PROCESS_TESTS: dict[str, str] = {
    "copy_of_restart_epoch": "tests/system/test_losses.py",
    "erasure_conflict_of_lost_name": "tests/system/test_lost_names.py",
    "loss_after_assumed_name": "tests/system/test_name_digest.py",
    "creation_before_loss": "tests/system/test_lost_names.py",
    "later_loss_of_names": "tests/system/test_losses.py",
    "verify_waits_for_third_copy": "tests/cli/test_disk_failures.py",
    "deferral_through_agent": "tests/bench/test_bench.py::PatternTest::test_deferred_replication",
    "lock_holder_check": "tests/cli/test_hosts.py",
    "signal_before_takeover": "tests/system/test_relaunch.py",
    "tree_change_during_upload": "tests/system/test_restart_files.py",
    "file_open_for_writing": "tests/system/test_restart_files.py",
    "tree_without_files": "tests/system/test_restart_files.py",
    "checksums_of_repeated_export": "tests/system/test_archive_durability.py",
}

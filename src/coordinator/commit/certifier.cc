#include "coordinator/commit/certifier.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "common/lookup.h"
#include "coordinator/leader/replica_problems.h"
#include "coordinator/state/witness_set.h"
#include "protocol/cluster_version.h"
#include "protocol/space_remedy.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxListedServerCount = 8;
// A third copy may lengthen a checkpoint by this fraction.
constexpr int kThirdCopyTimeDivisor = 20;
// A slow server's report is often late, and rarely has all batches.
constexpr int kSlowServerTimeDivisor = 4;

Duration compute_third_copy_timeout(const LeaderContext& context, EpochId id) {
  const uint64_t open_ms = context.state.find_open_epoch(id)->describe_epoch().open_unix_ms();
  const std::chrono::milliseconds age(std::max(context.runtime.get_unix_milliseconds(), open_ms) -
                                      open_ms);
  // `age` includes any jump of the wall clock, and a deferred epoch's repairs wait for the result.
  return std::max<Duration>(
      context.settings.third_copy_timeout,
      std::min<Duration>(age / kThirdCopyTimeDivisor, context.timeouts.max_third_copy_wait));
}

// A group in which so many servers report no available bytes that it cannot get enough copies.
std::optional<GroupId> find_full_group(const ServerMonitor& monitor, const Membership& membership,
                                       const GroupLayout& layout) {
  const wire::ClusterStatus status = monitor.describe_cluster();
  const auto& forecasts = monitor.get_space().get_forecasts();
  const auto is_full = [&](const wire::Member& member) {
    return forecasts[ServerId(member.server())].capacity_bytes != 0 &&
           status.servers(static_cast<int>(member.server())).available_bytes() == 0;
  };
  for (const GroupId group : layout.get_group_ids()) {
    const auto full_count = std::ranges::count_if(membership.get_group(group).members(), is_full);
    if (full_count > kReplicaCount - kMinCopyCount) return group;
  }
  return std::nullopt;
}

}  // namespace

Certifier::Certifier(LeaderContext& context, const ServerMonitor& monitor, EpochId id,
                     std::shared_ptr<const SealScope> scope)
    : context_(context),
      monitor_(monitor),
      id_(id),
      scope_(std::move(scope)),
      base_epoch_(get_container().get_committed_epoch()),
      expected_(context.state.find_open_epoch(id)->get_digest()),
      open_map_version_(context.state.find_open_epoch(id)->get_open_map_version()),
      is_deferred_(context.state.find_open_epoch(id)->get_deferral().has_value()),
      start_time_(context.get_time()),
      third_copy_timeout_(compute_third_copy_timeout(context, id)),
      // Differs from the attempts of any earlier certifier, of this leader or another.
      next_attempt_((context.applied_index << 24) + 1) {
  reset_reports();
}

const Container& Certifier::get_container() const {
  return context_.state.get_containers().at(id_.container);
}

Duration Certifier::get_total_duration() const {
  return context_.get_time() - start_time_ +
         context_.inherited_timers.get_elapsed(
             {stored::Timers::CERTIFICATION, id_.container, id_.epoch});
}

void Certifier::reset_reports() {
  servers_ = list_servers(scope_->servers);
  tally_.emplace(context_.get_membership(), scope_->groups);
  incarnations_.assign(context_.get_membership().get_server_count(), 0);
  suspected_reporters_.clear();
}

void Certifier::set_report(ServerId server, SealReportPointer report) {
  if (std::exchange(incarnations_[server], 0) != 0) tally_->remove_report(server);
  changed_servers_.push_back(server);
  suspected_reporters_.erase(server);
  if (!report || report->base_epoch() != base_epoch_) return;
  incarnations_[server] = context_.get_membership().get_process(server).incarnation();
  const bool is_suspected = monitor_.is_suspected(server);
  if (is_suspected) suspected_reporters_.insert(server);
  const auto is_behind = [this](GroupId group, const SealTally::Replica& replica) {
    // A member that joined during the epoch has missed its first batches.
    if (replica.assignment > open_map_version_) return true;
    if (replica.is_complete) return false;
    const wire::GroupEntry& entry = context_.get_membership().get_group(group);
    return !monitor_.is_caught_up(get_container(), group, *find_member(entry, replica.server));
  };
  tally_->add_report(server, std::move(report), !is_suspected, is_behind);
}

bool Certifier::has_suspicion_changed(ServerId server) const {
  return incarnations_[server] != 0 &&
         monitor_.is_suspected(server) != suspected_reporters_.contains(server);
}

std::set<ServerId> Certifier::plan_repairs(bool include_unchanged) {
  record_skipped_servers();
  const std::vector<ServerId> changed_servers = std::exchange(changed_servers_, {});
  const std::set<GroupId>& differing_groups = tally_->get_differing_groups();
  std::set<ServerId> ordered_servers;
  const auto plan_group = [&](GroupId id) {
    const SealTally::Group& group = tally_->get_group(id);
    if (!should_repair(group)) return;
    for (const SealTally::Replica& replica : group.replicas) {
      if (replica.has_report && replica.digest != group.candidate && plan_repair(id, replica)) {
        ordered_servers.insert(replica.server);
      }
    }
  };
  if (include_unchanged) {
    for (const GroupId group : differing_groups) plan_group(group);
    find_awaited_groups(ordered_servers);
  } else if (!differing_groups.empty()) {
    for (const ServerId server : changed_servers) {
      for (const GroupId group : context_.get_membership().get_groups_of(server)) {
        if (differing_groups.contains(group)) plan_group(group);
      }
    }
  }
  return ordered_servers;
}

// The other members normally certify soon, and an urgent catch-up would only slow their flush.
void Certifier::find_awaited_groups(std::set<ServerId>& ordered_servers) {
  if (tally_->get_under_replicated_group_count() == 0 ||
      context_.get_time() - start_time_ < context_.settings.suspect_timeout) {
    return;
  }
  for (const GroupId id : scope_->groups) {
    const SealTally::Group& group = tally_->get_group(id);
    for (const SealTally::Replica& replica : group.replicas) {
      if (replica.has_report && !replica.is_complete && !group.is_empty() &&
          group.count_copies() < kMinCopyCount &&
          awaited_groups_[replica.server].insert(id).second) {
        ordered_servers.insert(replica.server);
      }
    }
  }
}

// The writers found the server too late to wait for, and a repair is slower than their writes.
void Certifier::record_skipped_servers() {
  for (const ServerId server : monitor_.get_skip_planner().list_skipped_servers()) {
    has_skipped_server_ |= tally_->get_missing_batch_count(server) != 0;
  }
}

// An epoch that commits with two copies gets only the repairs that its commit needs, since the
// others would share their links.
bool Certifier::should_repair(const SealTally::Group& group) const {
  if (!is_deferred_ && !has_skipped_server_) return true;
  if (const Duration elapsed = context_.get_time() - start_time_; elapsed >= third_copy_timeout_) {
    // A missing batch can be on the deferred member of any group, but searching there moves the
    // whole third copy. It is usually in a group that lacks two copies, so those go first.
    const bool should_search = tally_->get_under_replicated_group_count() == 0 ||
                               elapsed >= context_.timeouts.max_third_copy_wait;
    return group.count_copies() < kMinCopyCount ||
           (should_search && tally_->get_sum() != expected_);
  }
  const auto may_be_copy = [&](const SealTally::Replica& replica) {
    return !monitor_.is_suspected(replica.server) &&
           (!replica.has_report || replica.digest == group.candidate);
  };
  return count_copies(group.data_count, group.replicas, may_be_copy) < kMinCopyCount;
}

bool Certifier::is_usable_source(const SealTally::Replica& replica) const {
  return replica.digest.batch_count != 0 && !monitor_.is_suspected(replica.server);
}

bool Certifier::add_sources(const SealTally::Group& group, const SealTally::Replica& target,
                            wire::RepairOrder& order) const {
  const int previous_count = order.sources_size();
  for (const SealTally::Replica& source : group.replicas) {
    if (source.digest != target.digest && is_usable_source(source) &&
        std::ranges::count(order.sources(), source.server.value) == 0) {
      order.add_sources(source.server.value);
    }
  }
  return order.sources_size() != previous_count;
}

// A target that held batches the candidate lacks ends with the union and becomes the candidate,
// so replicas converge in two rounds.
bool Certifier::plan_repair(GroupId id, const SealTally::Replica& target) {
  const SealTally::Group& group = tally_->get_group(id);
  Repair* previous = find_or_null(repairs_[target.server], id);
  if (previous && is_repair_current(*previous, target)) {
    // The source that reported first may be one that the target cannot reach.
    return add_sources(group, target, previous->order);
  }
  Repair repair{.candidate = group.candidate, .issue_time = context_.get_time()};
  if (!add_sources(group, target, repair.order)) return false;
  repair.order.set_group(id.value);
  repair.order.set_attempt(next_attempt_++);
  repairs_[target.server][id] = std::move(repair);
  context_.increment_metric("repair_orders_total");
  return true;
}

bool Certifier::is_repair_current(const Repair& repair, const SealTally::Replica& target) const {
  const SealTally::Group& group = tally_->get_group(GroupId(repair.order.group()));
  if (repair.candidate != group.candidate) return false;
  const Duration now = context_.get_time();
  if (target.get_finished_repair_attempt() == repair.order.attempt()) {
    return now - repair.issue_time < context_.settings.heartbeat_interval;
  }
  const Duration progress_time =
      std::max(repair.issue_time, monitor_.get_progress_time(target.server));
  return now - progress_time < context_.settings.lag_timeout &&
         std::ranges::all_of(
             view_as_ids<ServerId>(repair.order.sources()),
             [&](ServerId server) {
               const auto source =
                   std::ranges::find(group.replicas, server, &SealTally::Replica::server);
               return source != group.replicas.end() && is_usable_source(*source);
             });
}

void Certifier::add_repair_orders(ServerId server, wire::SealOrder& order) const {
  if (const auto* groups = find_or_null(awaited_groups_, server)) {
    for (const GroupId group : *groups) order.add_awaited_groups(group.value);
  }
  const auto* repairs = find_or_null(repairs_, server);
  if (!repairs) return;
  for (const auto& [group, repair] : *repairs) *order.add_repairs() = repair.order;
}

std::optional<stored::Command> Certifier::decide_epoch(bool may_commit) {
  if (std::optional<std::string> reason = find_abort_reason()) {
    stored::Command command;
    stored::AbortEpoch& abort = *command.mutable_abort_epoch();
    abort.set_container(id_.container);
    abort.set_epoch(id_.epoch);
    abort.set_reason(*std::move(reason));
    return command;
  }
  if (tally_->get_sum() != expected_ || tally_->get_under_replicated_group_count() != 0)
    return std::nullopt;
  if ((!is_deferred_ && is_third_copy_awaited()) || !may_commit) return std::nullopt;
  if (!can_record_commit()) return std::nullopt;
  return make_commit();
}

// An empty epoch needs no certificate, but a commit that the witnesses cannot record would block
// joins and takeovers; see CommitPublisher.
bool Certifier::can_record_commit() const {
  return has_record_quorum(context_.get_membership().get_map(), [this](ServerId server) {
    return incarnations_.contains(server) && incarnations_[server] != 0 &&
           !monitor_.is_suspected(server);
  });
}

bool Certifier::is_third_copy_awaited() {
  const Duration now = context_.get_time();
  const Duration lag_timeout = context_.settings.lag_timeout;
  if (!quorum_time_) quorum_time_ = now;
  if (now - *quorum_time_ >= context_.timeouts.max_third_copy_wait) return false;
  bool is_awaited = false;
  for (const ServerId server : servers_) {
    if (tally_->is_awaited(server) && !monitor_.is_suspected(server) &&
        now - std::max(*quorum_time_, monitor_.get_progress_time(server)) < lag_timeout) {
      is_awaited |= can_deliver_in_time(server);
    }
  }
  return is_awaited;
}

// A healthy server that only has to flush gets no deadline here, so that it keeps its copy.
bool Certifier::can_deliver_in_time(ServerId server) {
  const SlowServerDetector& rates = monitor_.get_slow_server_detector();
  const uint64_t missing_count = tally_->get_missing_batch_count(server);
  if (missing_count == 0 && !rates.is_slow(server)) return true;
  if (has_skipped_server_) return false;
  const Duration now = context_.get_time();
  Duration timeout = third_copy_timeout_ / (rates.is_slow(server) ? kSlowServerTimeDivisor : 1);
  // An outage that spans a commit should not cost two commits their third copy.
  if (!rates.is_slow(server) && monitor_.has_missed_commit(server, {id_.container, base_epoch_})) {
    timeout = std::max<Duration>(timeout, context_.settings.lag_timeout);
  }
  return now < third_copy_deadlines_.try_emplace(server, now + timeout).first->second &&
         rates.estimate_transfer_time(missing_count) <= timeout;
}

// Empty while a repair or a returning server can still supply the missing batches. A server is not
// awaited if it is removed and down, or has been down for stall_timeout. In an outage of most
// servers or of a whole group, an abort would let no later epoch commit.
std::optional<std::string> Certifier::describe_batch_loss() const {
  const std::chrono::milliseconds timeout(get_container().get_settings().stall_timeout_ms());
  const Membership& membership = context_.get_membership();
  std::set<ServerId> abandoned_servers;
  for (const ServerId server : monitor_.get_suspected_servers()) {
    if (membership.get_groups_of(server).empty()) continue;
    if (membership.get_server(server).state() == wire::ServerEntry::REMOVED ||
        monitor_.get_down_duration_excluding_outages(server) >= timeout) {
      abandoned_servers.insert(server);
    }
  }
  std::string reason;
  if (const auto group = tally_->find_group_with_lost_batch(abandoned_servers)) {
    reason =
        fmt::format("the digests differ: fewer than {} members of group {} hold one of its batches",
                    tally_->get_group(*group).data_count, *group);
  } else if (const auto sum = tally_->sum_agreed_digests(abandoned_servers);
             sum && *sum != expected_) {
    reason = fmt::format(
        "the digests differ: the ranks wrote {} batches, and all replicas together hold {}",
        expected_.batch_count, sum->batch_count);
  } else {
    return std::nullopt;
  }
  if (abandoned_servers.empty()) return reason;
  std::vector<ServerId> servers(abandoned_servers.begin(), abandoned_servers.end());
  servers.resize(std::min(servers.size(), kMaxListedServerCount));
  return fmt::format(
      "{}, without unreachable servers {}, which are removed or down for stall_timeout of {} ms",
      reason, servers, timeout.count());
}

std::optional<std::string> Certifier::find_abort_reason() {
  const Duration now = context_.get_time();
  const bool is_whole = tally_->get_sum() == expected_;
  if (is_whole && !tally_->get_conflicting_groups().empty()) {
    const SealTally::Group& group = tally_->get_group(*tally_->get_conflicting_groups().begin());
    context_.increment_metric("catalog_conflict_aborts_total");
    return "conflict: " + std::ranges::find_if(group.replicas, [&](const auto& replica) {
                            return group.is_copy(replica) && replica.has_catalog_conflict();
                          })->details->catalog_conflict();
  }
  if (is_whole && tally_->get_under_replicated_group_count() == 0 && can_record_commit()) {
    return std::nullopt;
  }
  const auto abort_for_space = [&](GroupId group) {
    context_.increment_metric("no_space_aborts_total");
    return fmt::format("no_space: fewer than {} replicas of group {} have space; {}; {}",
                       get_container().get_layout().data_count + kMinCopyCount - 1, group,
                       kNoSpaceRemedy, get_container().get_retention().describe_holders());
  };
  if (!tally_->get_full_groups().empty()) {
    return abort_for_space(*tally_->get_full_groups().begin());
  }
  // A report can predate the end of a flush that is being retried, hence the delay.
  std::optional<std::string> loss = describe_batch_loss();
  if (!loss) {
    loss_time_.reset();
  } else if (!loss_time_) {
    loss_time_ = now;
  } else if (now - *loss_time_ >= context_.settings.suspect_timeout) {
    // Replicas that all failed to store a batch agree, so the tally has no full group.
    if (const auto group =
            find_full_group(monitor_, context_.get_membership(), get_container().get_layout())) {
      return abort_for_space(*group);
    }
    context_.increment_metric("lost_batch_aborts_total");
    return loss;
  }
  const uint64_t timeout_ms = get_container().get_settings().epoch_timeout_ms();
  const Duration timeout =
      std::max<Duration>(std::chrono::milliseconds(timeout_ms), context_.timeouts.server_failover);
  if (get_total_duration() < context_.extend_timeout(timeout, now)) return std::nullopt;
  context_.increment_metric("certification_timeout_aborts_total");
  return fmt::format("epoch_timeout of {} ms passed while it {}", timeout_ms, describe_wait());
}

// A certificate covers the earlier epochs of its group, but a read needs the other groups too.
bool Certifier::lacks_earlier_copies(const wire::GroupDigests& written) const {
  const Container& container = get_container();
  const Membership& membership = context_.get_membership();
  const ReplicaTracker::Reports& reports = monitor_.get_replicas().get_reports(id_.container);
  auto next_written = written.groups().begin();
  for (const GroupHistories::Entry& entry : container.get_histories().get_entries()) {
    while (next_written != written.groups().end() && *next_written < entry.group.value) {
      ++next_written;
    }
    if (next_written != written.groups().end() && *next_written == entry.group.value) continue;
    // Nearly every replica has reported the write, which is cheaper to test than its certificate.
    const auto is_copy = [&](const Membership::Replica& replica) {
      return !std::ranges::binary_search(monitor_.get_suspected_servers(), replica.server) &&
             (reports.get_durable_through(entry.group, replica.server, replica.assignment) >=
                  entry.last_written ||
              monitor_.is_caught_up(
                  container, entry.group,
                  *find_member(membership.get_group(entry.group), replica.server)));
    };
    const auto replicas = membership.get_replicas(entry.group);
    if (membership.is_stable(entry.group)
            ? !std::ranges::all_of(replicas, is_copy)
            : count_copies(container.get_layout().data_count, replicas, is_copy) < kReplicaCount) {
      return true;
    }
  }
  return false;
}

stored::Command Certifier::make_commit() const {
  stored::Command command;
  stored::CommitEpoch& commit = *command.mutable_commit_epoch();
  commit.set_container(id_.container);
  commit.set_epoch(id_.epoch);
  commit.set_base_epoch(base_epoch_);
  for (const ServerId server : servers_) {
    commit.add_reporters(server.value);
    commit.add_reporter_incarnations(incarnations_[server]);
  }
  tally_->add_certificates(commit);
  commit.set_is_base_replicated(scope_->has_all_groups && tally_->is_base_replicated());
  commit.set_lacks_earlier_copies(allows_protocol_9(context_.get_membership().get_map()) &&
                                  lacks_earlier_copies(commit.digests()));
  return command;
}

bool Certifier::has_unfinished_repair(ServerId server) const {
  const auto* repairs = find_or_null(repairs_, server);
  return repairs && std::ranges::any_of(std::views::keys(*repairs), [&](GroupId id) {
           const SealTally::Group& group = tally_->get_group(id);
           const auto replica =
               std::ranges::find(group.replicas, server, &SealTally::Replica::server);
           return replica != group.replicas.end() && replica->digest != group.candidate;
         });
}

bool Certifier::awaits_only_suspected_servers() const {
  bool has_suspected_server = false;
  for (const ServerId server : servers_) {
    if (monitor_.is_suspected(server)) {
      has_suspected_server = true;
    } else if (incarnations_[server] == 0 || has_unfinished_repair(server)) {
      return false;
    }
  }
  return has_suspected_server;
}

std::string Certifier::describe_wait() const {
  std::vector<ServerId> servers;
  for (const ServerId server : servers_) {
    const bool is_needed = !context_.get_membership().get_groups_of(server).empty() ||
                           is_witness(context_.get_membership().get_map(), server);
    if (tally_->is_awaited(server) ||
        (is_needed && (incarnations_[server] == 0 || monitor_.is_suspected(server)))) {
      servers.push_back(server);
    }
  }
  const size_t server_count = servers.size();
  servers.resize(std::min(server_count, kMaxListedServerCount));
  return fmt::format(
      "waits for {}: replicas reported {} of {} batches, and {} groups have fewer than {} copies{}",
      servers.empty() ? "replicas to catch up"
                      : fmt::format("{} servers {}", server_count, servers),
      tally_->get_sum().batch_count, expected_.batch_count,
      tally_->get_under_replicated_group_count(), kMinCopyCount,
      describe_replica_problems(context_, monitor_, get_container()));
}

}  // namespace epochstore::coordinator

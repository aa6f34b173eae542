#include <iostream>
#include <set>
#include <thread>

#include "cli/data_access.h"
#include "cli/output.h"
#include "client/copy/copy.h"
#include "protocol/group_layout.h"

namespace epochstore::cli {
namespace {

constexpr size_t kMaxListedProblemCount = 100;
constexpr auto kPollInterval = std::chrono::milliseconds(100);

// Has every full member of each group read and checksum its view, and compares the digests. A
// member of a coded group reads only its own fragments, and one of them then decodes the group's
// records.
class Verifier {
 public:
  Verifier(Session& session, wire::ReadView view, const GroupLayout& layout)
      : session_(session), view_(std::move(view)), layout_(layout) {}

  Status verify_groups() {
    RETURN_IF_ERROR(refresh_map());
    ProgressBar progress("verifying");
    // About three requests per server are in progress at a time.
    const int round_size =
        std::max(map_.servers_size() * kReplicaCount / layout_.get_member_count(), 1);
    const auto first_group = static_cast<int>(layout_.first_group);
    const auto end_group = static_cast<int>(layout_.get_end_group());
    for (int first = first_group; first < end_group; first += round_size) {
      RETURN_IF_ERROR(check_interrupt());
      RETURN_IF_ERROR(verify_round(first, std::min(first + round_size, end_group)));
      progress.show_progress(first - first_group + round_size, layout_.group_count,
                             format_bytes(static_cast<double>(verified_bytes_)));
    }
    return {};
  }

  Json get_report() const {
    return {{"epoch", view_.epoch()},
            {"group_count", layout_.group_count},
            {"verified_replica_count", verified_replica_count_},
            {"verified_bytes", verified_bytes_},
            {"mismatched_group_count", mismatched_groups_.size()},
            {"corrupt_replica_count", corrupt_replica_count_},
            {"unverified_replica_count", unverified_replica_count_},
            {"data_lost_group_count", groups_with_lost_data_.size()},
            {"problems", problems_}};
  }

  bool has_lost_key_range() const { return has_lost_key_range_; }

  Status get_verdict() const {
    if (!mismatched_groups_.empty() || corrupt_replica_count_ != 0) {
      return make_error(ErrorCode::kCorruption,
                        "epoch {} is damaged: {} groups differ and {} replicas are corrupt; "
                        "`cluster status` shows their repair",
                        view_.epoch(), mismatched_groups_.size(), corrupt_replica_count_);
    }
    if (!groups_with_lost_data_.empty()) {
      return make_error(ErrorCode::kDataLost,
                        "epoch {} is incomplete: {} groups have lost data; a job can restart from "
                        "an earlier epoch after `container set --restart-from`",
                        view_.epoch(), groups_with_lost_data_.size());
    }
    if (unverified_replica_count_ == 0) return {};
    return make_error(ErrorCode::kUnavailable,
                      "no damage was found in epoch {}, but {} replicas could not be verified; "
                      "`cluster status` shows their servers",
                      view_.epoch(), unverified_replica_count_);
  }

  std::string describe_success() const {
    return fmt::format("epoch {} is intact: all {} replicas of its {} groups agree ({} read)",
                       view_.epoch(), verified_replica_count_, layout_.group_count,
                       format_bytes(static_cast<double>(verified_bytes_)));
  }

 private:
  struct Replica {
    int group;
    uint32_t server;

    auto operator<=>(const Replica&) const = default;
  };
  using Responses = std::map<Replica, Result<wire::Message>>;

  Status refresh_map() {
    wire::Message request;
    request.mutable_get_cluster_map();
    const auto response = session_.call_leader(std::move(request));
    RETURN_IF_ERROR(response);
    map_ = response->cluster_map();
    return {};
  }

  bool is_full_member(const Replica& replica) const {
    return std::ranges::any_of(map_.groups(replica.group).members(), [&](const auto& member) {
      return member.server() == replica.server && !member.is_learner();
    });
  }

  // A replica that could not be read may have moved. Its successor is then verified instead.
  Status verify_round(int first_group, int end_group) {
    const auto is_unverified = [](const Responses::value_type& entry) {
      return !entry.second.is_ok() && entry.second.status().code() != ErrorCode::kCorruption;
    };
    Responses responses;
    while (call_new_members(first_group, end_group, responses) &&
           std::ranges::any_of(responses, is_unverified)) {
      RETURN_IF_ERROR(refresh_map());
      std::erase_if(responses, [&](const Responses::value_type& entry) {
        return is_unverified(entry) && !is_full_member(entry.first);
      });
    }
    decode_records(responses);
    compare_responses(responses);
    return {};
  }

  cluster::NodeCall make_call(const Replica& replica, bool is_local_only) const {
    cluster::NodeCall call{map_.servers(static_cast<int>(replica.server)).address()};
    wire::VerifyRequest& request = *call.request.mutable_verify();
    *request.mutable_view() = view_;
    request.set_group(static_cast<uint32_t>(replica.group));
    request.set_is_local_only(is_local_only);
    return call;
  }

  // Replaces each digest of descriptors by that of their data, which one of the members with that
  // digest decodes. A group has several such digests if only some members have expanded a record.
  void decode_records(Responses& responses) {
    std::map<std::pair<int /*group*/, std::string>, std::vector<Replica>> replicas_by_digest;
    for (const auto& [replica, result] : responses) {
      if (!result.is_ok() || !result->verify_response().has_descriptors()) continue;
      const std::string digest = result->verify_response().view_digest().SerializeAsString();
      replicas_by_digest[{replica.group, digest}].push_back(replica);
    }
    std::vector<cluster::NodeCall> calls;
    calls.reserve(replicas_by_digest.size());
    for (const auto& [key, replicas] : replicas_by_digest) {
      calls.push_back(make_call(replicas[key.first % replicas.size()], /*is_local_only=*/false));
    }
    const auto results = (*session_.get_admin_client())->call_nodes(std::move(calls), std::nullopt);
    for (size_t index = 0; const auto& [key, replicas] : replicas_by_digest) {
      const Result<wire::Message>& result = results[index++];
      for (const Replica& replica : replicas) {
        Result<wire::Message>& response = responses.at(replica);
        if (result.is_ok()) {
          *response->mutable_verify_response()->mutable_view_digest() =
              result->verify_response().view_digest();
          continue;
        }
        const bool is_corrupt = result.status().code() == ErrorCode::kCorruption;
        response = make_error(is_corrupt ? ErrorCode::kCorruption : ErrorCode::kUnavailable,
                              "the group was not decoded: {}", result.status().message());
      }
    }
  }

  // Returns whether `responses` lacked a member.
  bool call_new_members(int first_group, int end_group, Responses& responses) {
    const size_t previous_count = responses.size();
    std::vector<Replica> replicas;
    std::vector<cluster::NodeCall> calls;
    for (int group = first_group; group < end_group; ++group) {
      for (const wire::Member& member : map_.groups(group).members()) {
        const Replica replica{group, member.server()};
        if (member.is_learner() || responses.contains(replica)) continue;
        if (member.server() >= static_cast<uint32_t>(map_.servers_size()) ||
            silent_servers_.contains(member.server())) {
          responses.emplace(replica, Status(ErrorCode::kTimeout, "the server is silent"));
          continue;
        }
        replicas.push_back(replica);
        calls.push_back(make_call(replica, /*is_local_only=*/true));
      }
    }
    auto results = (*session_.get_admin_client())->call_nodes(std::move(calls), std::nullopt);
    for (size_t index = 0; index < replicas.size(); ++index) {
      responses.emplace(replicas[index], std::move(results[index]));
    }
    return responses.size() != previous_count;
  }

  void compare_responses(const Responses& responses) {
    std::map<int, std::pair<uint32_t, std::string>> first_digests;
    for (const auto& [replica, result] : responses) {
      if (!result.is_ok()) {
        record_error(replica, result.status());
        continue;
      }
      const wire::VerifyResponse& response = result->verify_response();
      ++verified_replica_count_;
      has_lost_key_range_ |= response.has_lost_key_range();
      verified_bytes_ += response.byte_count();
      if (response.lost_extent_count() != 0 &&
          groups_with_lost_data_.insert(replica.group).second) {
        record_problem(replica, fmt::format("{} extents are lost", response.lost_extent_count()));
      }
      const std::string digest = response.view_digest().SerializeAsString();
      const auto& [first_server, first_digest] =
          first_digests.try_emplace(replica.group, replica.server, digest).first->second;
      if (digest == first_digest) continue;
      mismatched_groups_.insert(replica.group);
      record_problem(replica, fmt::format("digest differs from that of server {}", first_server));
    }
  }

  void record_error(const Replica& replica, const Status& error) {
    if (error.code() == ErrorCode::kTimeout) silent_servers_.insert(replica.server);
    ++(error.code() == ErrorCode::kCorruption ? corrupt_replica_count_ : unverified_replica_count_);
    record_problem(replica, error.to_string());
  }

  void record_problem(const Replica& replica, const std::string& detail) {
    if (problems_.size() == kMaxListedProblemCount) return;
    problems_.push_back({{"group", replica.group}, {"server", replica.server}, {"detail", detail}});
  }

  Session& session_;
  wire::ClusterMap map_;
  const wire::ReadView view_;
  const GroupLayout layout_;
  std::set<uint32_t> silent_servers_;
  std::set<int> mismatched_groups_;
  std::set<int> groups_with_lost_data_;
  uint64_t verified_replica_count_ = 0;
  uint64_t verified_bytes_ = 0;
  uint64_t corrupt_replica_count_ = 0;
  uint64_t unverified_replica_count_ = 0;
  bool has_lost_key_range_ = false;
  Json problems_ = Json::array();
};

// A deferred member cannot be verified until it has fetched its copy.
Status wait_for_replication(Session& session, const wire::ReadView& view) {
  wire::Message request;
  request.mutable_get_epoch()->set_container(view.container());
  request.mutable_get_epoch()->set_epoch(view.epoch());
  while (view.epoch() != 0) {
    const auto response = session.call_leader(request);
    RETURN_IF_ERROR(response);
    if (!response->epoch_info().is_replication_under_way()) break;
    RETURN_IF_ERROR(check_interrupt());
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

Status run_verify(Session& session, const SnapshotSelector& selector) {
  return read_snapshot(session, selector, [&](const Snapshot& snapshot) -> Status {
    // The pin prevents deletion, so the name still refers to the pinned container.
    const auto container = session.get_container(selector.container);
    RETURN_IF_ERROR(container);
    wire::ReadView view;
    view.set_container(container->id());
    view.set_epoch(snapshot.get_epoch());
    RETURN_IF_ERROR(wait_for_replication(session, view));
    Verifier verifier(session, view, decode_layout(container->layout()));
    RETURN_IF_ERROR(verifier.verify_groups());
    const Json report = verifier.get_report();
    if (session.use_json()) {
      print_record(report, /*use_json=*/true);
    } else if (!report["problems"].empty()) {
      std::cout << format_table(report["problems"], {"group", "server", "detail"});
    }
    RETURN_IF_ERROR(verifier.get_verdict());
    // Servers know no shapes, so they cannot tell whether later epochs have overwritten such a
    // loss.
    if (verifier.has_lost_key_range()) {
      const Result<client::CopyPlan> plan = client::plan_copy(snapshot);
      RETURN_IF_ERROR(plan);
      RETURN_IF_ERROR(client::check_readable(snapshot, *plan));
    }
    if (!session.use_json()) std::cout << verifier.describe_success() << '\n';
    return {};
  });
}

}  // namespace

void add_verify_command(CommandTable& table) {
  auto [parser, selector] = table.add_json_command(
      table.get_root(), "verify", "Read and compare all replicas of a snapshot", run_verify);
  add_snapshot_selector(parser, selector);
}

}  // namespace epochstore::cli

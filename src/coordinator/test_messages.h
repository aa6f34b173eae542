#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <set>

#include "common/error.h"
#include "protocol/group_digests.h"
#include "protocol/schema/message.pb.h"
#include "protocol/settings.h"

// Builders for the coordinator's tests. They use container 1 throughout.
namespace epochstore::coordinator {

using Batches = std::set<uint64_t>;

// `format` is protobuf text format, with <> around nested messages and {} for arguments.
template <typename Proto = wire::Message, typename... Arguments>
Proto parse_text(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  Proto proto;
  EPOCHSTORE_CHECK(google::protobuf::TextFormat::ParseFromString(
      fmt::format(format, std::forward<Arguments>(arguments)...), &proto));
  return proto;
}

inline Digest compute_digest(const Batches& batches) {
  Digest digest;
  for (const uint64_t batch : batches) digest.add_hash(compute_hash128("batch", batch));
  return digest;
}

// Rank r has session 100 + r, and runs in its own process, with client_id 200 + r and pid 300 + r.
inline wire::Message make_join(uint64_t epoch, uint32_t rank = 0, uint32_t writer_count = 1,
                               const std::vector<uint64_t>& dependencies = {}) {
  wire::Message message = parse_text(
      "join_epoch <container: 1 epoch: {} run_id: 'run' writer_count: {} "
      "process <client_id: {} host: 'host' pid: {}> ranks <rank: {} session: {}>>",
      epoch, writer_count, 200 + rank, 300 + rank, rank, 100 + rank);
  auto& claim = *message.mutable_join_epoch()->mutable_ranks(0);
  claim.mutable_dependencies()->Add(dependencies.begin(), dependencies.end());
  return message;
}

inline wire::Message make_finish(uint64_t epoch, uint32_t rank = 0, const Batches& batches = {}) {
  wire::Message message =
      parse_text("finish_epoch <container: 1 epoch: {} ranks <rank: {} session: {}>>", epoch, rank,
                 100 + rank);
  *message.mutable_finish_epoch()->mutable_ranks(0)->mutable_digest() =
      encode_digest(compute_digest(batches));
  return message;
}

inline wire::Message make_abort(uint64_t epoch) {
  return parse_text("abort_epoch <container: 1 epoch: {}>", epoch);
}

inline wire::Message make_acquire(uint64_t pin, std::string_view fields = "") {
  return parse_text("acquire_pin <container: 1 pin: {} holder <client_id: 7> {}>", pin, fields);
}

inline wire::Message make_release(uint64_t pin, uint64_t client_id = 7) {
  return parse_text("release_pin <container: 1 pin: {} client_id: {}>", pin, client_id);
}

// Server s is in failure domain s % domain_count.
inline ClusterDefinition make_cluster(uint32_t server_count, uint32_t group_count,
                                      uint32_t domain_count = 1000) {
  ClusterDefinition cluster{.group_count = group_count};
  for (uint32_t server = 0; server < server_count; ++server) {
    cluster.initial_servers.push_back(
        {fmt::format("server-{}", server), fmt::format("domain-{}", server % domain_count)});
  }
  return cluster;
}

MATCHER_P(has_code, code, std::string(get_error_name(code))) {
  *result_listener << get_status(arg).to_string();
  return get_status(arg).code() == code;
}

inline auto is_ok() { return has_code(ErrorCode::kOk); }

// `state` is a StateMachine or a VersionedState.
std::string save_snapshot(const auto& state) {
  return std::string(concatenate_buffers(state.encode_snapshot()).view());
}

}  // namespace epochstore::coordinator

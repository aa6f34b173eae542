#include "client/declarations.h"

#include <absl/cleanup/cleanup.h>

#include "client/cluster/lost_names.h"
#include "client/context.h"
#include "client/epoch/rank_buffer.h"
#include "common/coding.h"
#include "common/hash.h"
#include "protocol/data/placement.h"
#include "protocol/timeouts.h"

namespace epochstore::client {
namespace {

// Within either limit, redundant declarations cost less than a round trip to the leader.
constexpr uint32_t kMaxUnclaimedWriterCount = 4;
constexpr size_t kMaxUnclaimedRecordCount = 256;

Hash128 compute_fingerprint(const std::vector<Declaration>& declarations) {
  std::string bytes;
  for (const auto& [kind, name, value] : declarations) {
    bytes += static_cast<char>(kind);
    append_length_prefixed(bytes, name);
    append_length_prefixed(bytes, value);
  }
  return compute_hash128(bytes);
}

void add_declarations(const FinishingRank& rank) {
  for (const auto& [kind, name, value] : rank.declarations) {
    rank.buffer->add_record(
        get_catalog_group(name, rank.session->epoch->container->layout),
        {.kind = kind, .object = kCatalogObject, .key = name, .payload = value});
  }
}

Task<bool> claim_records(Context& context, const RankSession& rank, Hash128 fingerprint,
                         Duration unreachable_timeout) {
  EpochSession& epoch = *rank.epoch;
  wire::Message request;
  wire::ClaimDeclarationsRequest& claim = *request.mutable_claim_declarations();
  claim.set_container(epoch.container->id.value);
  claim.set_epoch(epoch.epoch);
  claim.set_session(rank.id);
  claim.set_fingerprint_high(fingerprint.high);
  claim.set_fingerprint_low(fingerprint.low);

  ++epoch.server_wait_count;
  const absl::Cleanup end_wait = [&] { --epoch.server_wait_count; };
  const Response response = co_await context.monitor.call(
      std::move(request), wire::Message::kClaimDeclarationsResponse, unreachable_timeout);
  if (response.status().code() == ErrorCode::kTimeout) epoch.has_unanswered_claim = true;
  co_return !response.is_ok() || !response->message.claim_declarations_response().is_redundant();
}

// The finish needs the coordinators anyway.
Task<> claim_and_finish(Context& context, FinishingRank rank) {
  const bool is_selected =
      co_await claim_records(context, *rank.session, compute_fingerprint(rank.declarations),
                             context.options.unreachable_timeout);
  if (!is_selected) {
    context.runtime.get_metrics().increment("client_omitted_declarations_total",
                                            static_cast<double>(rank.declarations.size()));
  } else {
    add_declarations(rank);
  }
  context.epochs.finish_rank(*rank.session, rank.buffer->flush(), rank.writes);
}

Task<> record_name_digest(Context& context, ReadTarget view) {
  const auto entries = co_await list_complete_catalog(context, context.direct_dispatcher, view);
  if (!entries.is_ok()) co_return;
  wire::Message request;
  wire::RecordNameDigestRequest& body = *request.mutable_record_name_digest();
  body.set_container(view.container.value);
  body.set_epoch(view.epoch);
  body.set_sum(sum_name_hashes(*entries));
  static_cast<void>(co_await context.monitor.call(std::move(request), wire::Message::kEmpty));
}

// The client's shutdown waits for the listing, but not for the decision.
Task<> wait_and_record_name_digest(Context& context, std::shared_ptr<RankSession> rank) {
  if (!(co_await EpochTracker::wait_for_decision(rank)).is_ok()) co_return;
  const ContainerState& container = *rank->epoch->container;
  context.cleanup.spawn(
      record_name_digest(context, {container.id, container.layout, rank->epoch->epoch}));
}

}  // namespace

Task<Result<bool>> claim_file_records(Context& context, std::shared_ptr<RankSession> rank,
                                      Hash128 fingerprint) {
  if (rank->epoch->has_unanswered_claim) co_return true;
  const Duration timeout = std::min(context.options.unreachable_timeout,
                                    Timeouts(context.cluster.settings).max_leaderless_hold);
  co_return co_await claim_records(context, *rank, fingerprint, timeout);
}

void record_name_digest_after_commit(Context& context, std::shared_ptr<RankSession> rank) {
  context.dispatcher.post([&context, rank = std::move(rank)] {
    context.tasks.spawn(wait_and_record_name_digest(context, rank));
  });
}

void declare_and_finish(Context& context, FinishingRank rank) {
  const uint32_t writer_count = rank.session->writer_count;
  if (writer_count > kMaxUnclaimedWriterCount &&
      writer_count * rank.declarations.size() > kMaxUnclaimedRecordCount) {
    rank.buffer->flush();
    context.dispatcher.post([&context, rank = std::move(rank)]() mutable {
      context.write_buffer.forward_batches();
      context.tasks.spawn(claim_and_finish(context, std::move(rank)));
    });
    return;
  }
  add_declarations(rank);
  context.dispatcher.post(
      [&context, session = rank.session, digest = rank.buffer->flush(),
       writes = std::move(rank.writes)] { context.epochs.finish_rank(*session, digest, writes); });
}

}  // namespace epochstore::client

#pragma once

#include <deque>
#include <functional>

#include "server/peer_client.h"

namespace epochstore::server {

// What the streams of one server share.
class FetchScheduler {
 public:
  FetchScheduler(ServerContext& context, PeerClient& peers) : context_(context), peers_(peers) {}

  PeerClient& get_peers() const { return peers_; }

 private:
  friend class PartStream;

  ServerContext& context_;
  PeerClient& peers_;
  size_t stream_count_ = 0;
  size_t urgent_stream_count_ = 0;
};

// Keeps the source from closing the stream as idle, and the requests for parts from timing out
// while the source states that it prepares them. Runs until it is cancelled.
Task<> keep_stream_open(ServerContext& context, PeerClient& peers, ServerId source,
                        uint64_t stream_id);

// Pipelined requests for the consecutive parts of one repair or transfer. They share the server's
// inbound link with the clients' writes.
class PartStream {
 public:
  struct Options {
    ServerId source;
    uint64_t stream_id = 0;
    PeerClient::FailurePolicy policy = PeerClient::FailurePolicy::kFailFast;
    std::function<bool()> is_urgent;
    std::function<wire::Message(uint64_t part_index, size_t max_bytes)> make_request;
    size_t expected_bytes = LinkScheduler::kMinTransferBytes;  // Need not be accurate.
  };

  PartStream(FetchScheduler& scheduler, Options options)
      : scheduler_(scheduler), context_(scheduler.context_), options_(std::move(options)) {
    ++scheduler_.stream_count_;
  }
  ~PartStream() {
    --scheduler_.stream_count_;
    scheduler_.urgent_stream_count_ -= is_urgent_;
  }

  Task<Response> read_part();

 private:
  void update_urgency();
  // A request that waits for the background share of a full link can take many seconds.
  Task<> wait_for_urgency();
  // Those among which the link is divided, this one included. Background streams do not count for
  // an urgent one.
  size_t count_competing_streams() const {
    return is_urgent_ ? scheduler_.urgent_stream_count_ : scheduler_.stream_count_;
  }
  Task<Response> read_response();
  // Requests the parts in order, although a later one may have a higher class.
  Task<> request_parts();
  Task<> receive_part(LinkScheduler::Permit permit, Completion<Response> call,
                      Callback<Response> on_response);

  FetchScheduler& scheduler_;
  ServerContext& context_;
  const Options options_;
  LinkScheduler::Flow flow_;
  std::deque<Completion<Response>> responses_;      // Of the next parts.
  std::deque<Callback<Response>> unsent_requests_;  // They complete the end of `responses_`.
  bool is_urgent_ = false;
  uint64_t next_part_index_ = 0;
  size_t received_bytes_ = 0;
  TaskScope tasks_;
  std::optional<TaskScope> request_task_{std::in_place};
};

}  // namespace epochstore::server

#pragma once

#include <deque>
#include <functional>
#include <list>

#include "server/peer_client.h"

namespace epochstore::server {

class PartStream;

// Paces what this server fetches from its peers by the delivery window of its link, which the
// clients' write credit uses too. Fetches take all of the window that the clients leave, and a
// guaranteed share otherwise. See journal/disk-queue.md.
class FetchScheduler {
 public:
  FetchScheduler(ServerContext& context, PeerClient& peers) : context_(context), peers_(peers) {}

  PeerClient& get_peers() const { return peers_; }

 private:
  friend class PartStream;
  struct Fetch {
    bool is_urgent = false;
    size_t byte_count = 0;
    Time due_time;  // From then on its source holds it up, and it takes no part of the window.
  };

  void schedule_fetches(Duration delay = {});
  void start_fetches();
  size_t count_transit_bytes(bool is_urgent) const;
  size_t get_window_bytes(bool is_urgent) const;
  Task<> run_fetch(Fetch fetch, Completion<Response> call, Callback<Response> on_response);

  ServerContext& context_;
  PeerClient& peers_;
  std::list<PartStream*> streams_;  // The least recently served one first.
  std::list<Fetch> fetches_;
  std::unique_ptr<Timer> start_timer_;
  Time start_time_;  // Of `start_timer_`.
  TaskScope tasks_;
};

// Pipelined requests for the consecutive parts of one repair or transfer.
class PartStream {
 public:
  struct Options {
    ServerId source;
    PeerClient::FailurePolicy policy = PeerClient::FailurePolicy::kFailFast;
    std::function<bool()> is_urgent;
    std::function<wire::Message(uint64_t part_index, size_t max_bytes)> make_request;
  };

  PartStream(FetchScheduler& scheduler, Options options);
  PartStream(const PartStream&) = delete;
  PartStream& operator=(const PartStream&) = delete;
  ~PartStream();

  Task<Response> read_part();

 private:
  friend class FetchScheduler;

  FetchScheduler& scheduler_;
  const Options options_;
  std::deque<Completion<Response>> responses_;      // Of the next parts.
  std::deque<Callback<Response>> unsent_requests_;  // They complete the end of `responses_`.
  uint64_t next_part_index_ = 0;
  size_t received_bytes_ = 0;
};

}  // namespace epochstore::server

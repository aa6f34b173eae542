#pragma once

#include <map>
#include <memory>

#include "client/agent/local_channel.h"
#include "client/cluster/cluster_context.h"

namespace epochstore::agent {

// The reads of one process, which share requests with those of the thread's other processes.
// client::AgentReads is the other end.
class ProcessReads {
 public:
  ProcessReads(client::ClusterContext& context, uint64_t process_id, client::LocalChannel& channel)
      : context_(context), process_id_(process_id), channel_(channel) {}
  ProcessReads(const ProcessReads&) = delete;
  ProcessReads& operator=(const ProcessReads&) = delete;
  ~ProcessReads();

  // Fails if `read` is malformed.
  Status start_read(wire::AgentMessage::Read& read);
  void cancel_read(uint64_t id);

 private:
  struct Read {
    std::shared_ptr<client::ReadCall> call;
    // The results that are not yet sent.
    wire::AgentMessage::ReadResults results;
    BufferList buffers;
    size_t byte_count = 0;
  };

  void add_result(uint64_t id, uint32_t index, std::optional<RegionData> data);
  void send_results(uint64_t id, const Status& status);

  client::ClusterContext& context_;
  const uint64_t process_id_;
  client::LocalChannel& channel_;
  std::map<uint64_t, Read> reads_;  // By the process's id for them.
};

}  // namespace epochstore::agent

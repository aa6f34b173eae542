#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/agent/agent_connection.h"
#include "client/read/read_call.h"

namespace epochstore::client {

// The reads that a process has handed to its current agent; agent::ProcessReads is the other end.
class AgentReads {
 public:
  AgentReads(Runtime& runtime, AgentConnection& agent) : runtime_(runtime), agent_(agent) {}

  bool is_waiting() const { return !calls_.empty(); }
  void send_call(std::shared_ptr<ReadCall> call);
  void accept_results(const wire::AgentMessage::ReadResults& results, const BufferList& buffers);
  // Lets the agent drop the reads whose callers have left.
  void report_cancelled_calls();
  // Returns the unfinished calls of an agent that has failed.
  std::vector<std::shared_ptr<ReadCall>> take_calls();

 private:
  struct SentCall {
    std::shared_ptr<ReadCall> call;
    std::vector<uint32_t> item_indexes;  // Of the items that were sent.
  };

  static Status complete_items(const SentCall& sent, const wire::AgentMessage::ReadResults& results,
                               const BufferList& buffers);

  Runtime& runtime_;
  AgentConnection& agent_;
  uint64_t next_id_ = 1;
  std::map<uint64_t, SentCall> calls_;
  Time next_report_time_ = Time::min();
};

}  // namespace epochstore::client

#pragma once

#include <set>

#include "coordinator/audit_sink.h"
#include "coordinator/state/state_machine.h"
#include "protocol/audit.h"

namespace epochstore::coordinator {

// Completes a coordinator's audit records, and passes them to its sink.
class AuditLog {
 public:
  // `sink` may be null.
  AuditLog(Runtime& runtime, const StateMachine& state, AuditSink* sink)
      : runtime_(runtime), state_(state), sink_(sink) {}
  ~AuditLog() { limiter_.flush_counts(); }

  // For the records of the replicated log.
  void record_change(const wire::AuditRecord& record);
  // For a permitted request that changes this coordinator without a log entry.
  void record_request(const Principal& principal, const wire::Message& request);
  // For a logged request that has no change record. With the cluster key, a join can overwrite and
  // release any data, and a prune can end any pin. A run's joins get one record per minute.
  void record_cluster_key_use(const Principal& principal, const wire::Message& request);
  // Ignores a `status` that is no denial.
  void record_denial(const Principal& principal, uint32_t request_type, std::string container_name,
                     const Status& status);
  void record_server_denial(ServerId server, wire::AuditRecord record);
  void describe_problem(wire::NodeStatus& status) const;

 private:
  static constexpr uint64_t kMaxDenialsPerMinute = 20;

  void write_labeled_record(wire::AuditRecord record);

  Runtime& runtime_;
  const StateMachine& state_;
  AuditSink* const sink_;
  DenialLimiter limiter_{runtime_, kMaxDenialsPerMinute,
                         std::bind_front(&AuditLog::write_labeled_record, this)};
  std::set<std::pair<uint64_t, std::string>> recorded_runs_;  // Container and run_id.
  std::unique_ptr<Timer> recorded_runs_timer_;
};

}  // namespace epochstore::coordinator

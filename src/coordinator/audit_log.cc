#include "coordinator/audit_log.h"

#include "protocol/problem.h"

namespace epochstore::coordinator {

void AuditLog::record_change(const wire::AuditRecord& record) {
  // The first record of a rebuilt log only carries a sequence number.
  if (sink_ && record.request_type() != 0) sink_->write_record(record);
}

void AuditLog::record_request(const Principal& principal, const wire::Message& request) {
  wire::AuditRecord record =
      make_audit_record(principal, request.body_case(), runtime_.get_unix_milliseconds());
  if (!request.has_install_log()) record.set_request(request.SerializeAsString());
  record.set_container_name(state_.find_container_name(request));
  write_labeled_record(std::move(record));
}

void AuditLog::record_cluster_key_use(const Principal& principal, const wire::Message& request) {
  if (!sink_ || principal.access != Access::kCluster) return;
  wire::Message summary;
  if (request.has_prune_pins()) {
    *summary.mutable_prune_pins() = request.prune_pins();
  } else if (request.has_join_epoch()) {
    const wire::JoinEpochRequest& join = request.join_epoch();
    if (!recorded_runs_.emplace(join.container(), join.run_id()).second) return;
    if (recorded_runs_.size() == 1) {
      recorded_runs_timer_ =
          runtime_.start_timer(std::chrono::minutes(1), [this] { recorded_runs_.clear(); });
    }
    *summary.mutable_join_epoch() = join;
    summary.mutable_join_epoch()->clear_ranks();
  } else {
    return;
  }
  record_request(principal, summary);
}

void AuditLog::record_denial(const Principal& principal, uint32_t request_type,
                             std::string container_name, const Status& status) {
  if (status.code() != ErrorCode::kPermissionDenied) return;
  wire::AuditRecord record =
      make_audit_record(principal, request_type, runtime_.get_unix_milliseconds());
  record.set_container_name(std::move(container_name));
  record.set_denial(status.message());
  limiter_.add_denial(std::move(record));
}

void AuditLog::record_server_denial(ServerId server, wire::AuditRecord record) {
  record.clear_sequence();
  record.set_server(server.value);
  limiter_.add_denial(std::move(record));
}

void AuditLog::write_labeled_record(wire::AuditRecord record) {
  record.set_credential_label(state_.find_credential_label(record.credential()));
  if (sink_) sink_->write_record(std::move(record));
}

void AuditLog::describe_problem(wire::NodeStatus& status) const {
  const Status failure = sink_ ? sink_->get_failure() : Status();
  if (failure.is_ok()) return;
  wire::Problem& problem = *status.add_problems() =
      make_problem("audit_log_failed", "cannot write its audit log: " + failure.message(),
                   "make the file writable, or free space on its drive; it then resumes by itself");
  problem.set_allows_restart(true);
}

}  // namespace epochstore::coordinator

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
  write_labeled_record(std::move(record));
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

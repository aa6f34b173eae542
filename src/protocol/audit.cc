#include "protocol/audit.h"

#include <algorithm>

namespace epochstore {

std::string encode_address(const IpAddress& address) {
  return address == IpAddress() ? "" : std::string(address.begin(), address.end());
}

IpAddress decode_address(std::string_view bytes) {
  IpAddress address{};
  if (bytes.size() == address.size()) std::ranges::copy(bytes, address.begin());
  return address;
}

wire::AuditRecord make_audit_record(const Principal& principal, uint32_t request_type,
                                    uint64_t unix_ms) {
  wire::AuditRecord record;
  record.set_unix_ms(unix_ms);
  record.set_request_type(request_type);
  record.set_access(static_cast<uint32_t>(principal.access));
  record.set_credential(principal.credential_id);
  record.set_peer_address(encode_address(principal.address));
  return record;
}

void DenialLimiter::add_denial(wire::AuditRecord record) {
  if (!timer_) timer_ = runtime_.start_timer(std::chrono::minutes(1), [this] { end_interval(); });
  Counts& counts = counts_[record.credential()];
  counts.access = record.access();
  if (record.omitted_count() != 0 || counts.passed_count == max_count_) {
    counts.omitted_count += std::max<uint64_t>(record.omitted_count(), 1);
    return;
  }
  ++counts.passed_count;
  on_record_(std::move(record));
}

void DenialLimiter::end_interval() {
  timer_.reset();
  flush_counts();
  counts_.clear();
}

void DenialLimiter::flush_counts() {
  for (auto& [credential, counts] : counts_) {
    if (counts.omitted_count == 0) continue;
    wire::AuditRecord record;
    record.set_unix_ms(runtime_.get_unix_milliseconds());
    record.set_access(counts.access);
    record.set_credential(credential);
    record.set_omitted_count(std::exchange(counts.omitted_count, 0));
    on_record_(std::move(record));
  }
}

}  // namespace epochstore

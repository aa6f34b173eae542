#pragma once

#include <map>
#include <memory>

#include "protocol/schema/admin_service.pb.h"
#include "runtime/runtime.h"

namespace epochstore {

// These convert Principal::address for a message, in which an unknown address is empty.
std::string encode_address(const IpAddress& address);
IpAddress decode_address(std::string_view bytes);

wire::AuditRecord make_audit_record(const Principal& principal, uint32_t request_type,
                                    uint64_t unix_ms);

// Passes on the first `max_count` denials of each credential in a minute. At the end of that
// minute, one record per credential counts the others.
class DenialLimiter {
 public:
  DenialLimiter(Runtime& runtime, uint64_t max_count, Callback<wire::AuditRecord> on_record)
      : runtime_(runtime), max_count_(max_count), on_record_(std::move(on_record)) {}

  // `record` may be the count of another limiter.
  void add_denial(wire::AuditRecord record);
  // Passes on the counts so far, before the minute ends.
  void flush_counts();

 private:
  struct Counts {
    uint32_t access = 0;
    uint64_t passed_count = 0;
    uint64_t omitted_count = 0;
  };

  void end_interval();

  Runtime& runtime_;
  const uint64_t max_count_;
  Callback<wire::AuditRecord> on_record_;
  std::map<uint64_t, Counts> counts_;  // By credential.
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore

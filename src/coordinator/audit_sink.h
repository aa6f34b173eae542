#pragma once

#include "epochstore/status.h"
#include "protocol/schema/admin_service.pb.h"

namespace epochstore::coordinator {

// Stores audit records. It never blocks.
class AuditSink {
 public:
  virtual ~AuditSink() = default;

  // A restart repeats records that have a sequence number, and the sink skips those that it has.
  virtual void write_record(wire::AuditRecord record) = 0;
  // The error of the last attempt to store records.
  virtual Status get_failure() const = 0;
};

}  // namespace epochstore::coordinator

#pragma once

#include <deque>

#include "coordinator/state/stored.pb.h"

namespace epochstore::coordinator {

// The newest audit records of the log. With them, a coordinator that starts from a snapshot can
// write the lines that it has missed.
class AuditHistory {
 public:
  AuditHistory() = default;
  explicit AuditHistory(const stored::Snapshot& saved) {
    for (const wire::AuditRecord& record : saved.audit_records()) append_record(record);
  }
  void save_state(stored::Snapshot& saved) const {
    saved.mutable_audit_records()->Add(records_.begin(), records_.end());
  }

  // Returns the record with its sequence number.
  const wire::AuditRecord& add_record(wire::AuditRecord record) {
    record.set_sequence(records_.empty() ? 1 : records_.back().sequence() + 1);
    append_record(std::move(record));
    return records_.back();
  }
  const std::deque<wire::AuditRecord>& get_records() const { return records_; }

 private:
  static constexpr size_t kMaxCount = 1024;
  static constexpr size_t kMaxBytes = size_t{128} << 10;  // A small part of a full drive's reserve.

  void append_record(wire::AuditRecord record) {
    byte_count_ += records_.emplace_back(std::move(record)).ByteSizeLong();
    while (records_.size() > (byte_count_ > kMaxBytes ? 1 : kMaxCount)) {
      byte_count_ -= records_.front().ByteSizeLong();
      records_.pop_front();
    }
  }

  std::deque<wire::AuditRecord> records_;
  size_t byte_count_ = 0;
};

}  // namespace epochstore::coordinator

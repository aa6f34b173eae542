#pragma once

#include <filesystem>
#include <memory>

#include "coordinator/audit_sink.h"

namespace epochstore::cli {

// Appends to `audit.log` in a coordinator's data directory, on a thread. It opens the file for each
// write, so a rotation only has to rename it. `audit.cursor` identifies the last change.
class AuditFile final : public coordinator::AuditSink {
 public:
  AuditFile(const std::filesystem::path& directory, std::string node_name);
  AuditFile(const AuditFile&) = delete;
  // Waits for the queued records, for at most two seconds.
  ~AuditFile() override;

  Status start_thread();
  void write_record(wire::AuditRecord record) override;
  Status get_failure() const override;

 private:
  struct Writer;
  std::shared_ptr<Writer> writer_;  // Shared with the thread, which a hung drive can block.
};

}  // namespace epochstore::cli

#include "fault_harness/history.h"

#include <fcntl.h>

#include <chrono>

#include "common/error.h"

namespace epochstore::fault_harness {

int64_t get_nanoseconds() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

Result<History> History::create(const std::filesystem::path& directory, std::string_view role) {
  const auto host = read_whole_file("/proc/sys/kernel/hostname", 1024);
  RETURN_IF_ERROR(host);
  const auto boot_id = read_whole_file("/proc/sys/kernel/random/boot_id", 1024);
  RETURN_IF_ERROR(boot_id);
  RETURN_IF_ERROR(ensure_directory(directory));
  auto file =
      open_file(directory / fmt::format("{}-{}-{}.jsonl", role, getpid(), get_nanoseconds()),
                O_WRONLY | O_CREAT | O_EXCL, 0644);
  RETURN_IF_ERROR(file);
  History history(*std::move(file));
  history.record_event("process", {{"clock", *host + *boot_id}});
  return history;
}

void History::record_event(std::string_view type, Json fields) {
  fields["type"] = type;
  fields["time"] = get_nanoseconds();
  const std::string line = fields.dump(-1, ' ', true, Json::error_handler_t::replace) + "\n";
  EPOCHSTORE_CHECK(write_all(file_.get(), line, "history").is_ok());
}

void History::record_outcome(std::string_view type, const Status& status, Json fields) {
  fields["status"] = status.is_ok() ? "ok" : get_error_name(status.code());
  if (!status.is_ok()) fields["message"] = status.message();
  record_event(type, std::move(fields));
}

}  // namespace epochstore::fault_harness

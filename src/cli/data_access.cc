#include "cli/data_access.h"

#include <fmt/ranges.h>

#include <atomic>
#include <csignal>

#include "cli/output.h"

namespace epochstore::cli {
namespace {

std::atomic<bool> has_received_signal = false;
thread_local bool is_in_cleanup = false;
thread_local bool is_signal_reported = false;

bool should_cancel_call() {
  return has_received_signal && (!is_in_cleanup || !std::exchange(is_signal_reported, true));
}

void install_interrupt_handlers() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { has_received_signal = true; };
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    struct sigaction previous{};
    ::sigaction(signal_number, nullptr, &previous);
    if (previous.sa_handler == SIG_IGN) continue;  // As under nohup.
    // A closed pipe raises its signal on every write; the others end the process the second time.
    action.sa_flags = signal_number == SIGPIPE ? 0 : static_cast<int>(SA_RESETHAND);
    ::sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace

void add_snapshot_selector(CLI::App& parser, SnapshotSelector& selector) {
  parser.add_option("container", selector.container, "Container name")->required();
  add_number(parser, "--epoch", selector.snapshot.epoch,
             "A retained epoch (default: the highest committed one)", 0, kMaxEpoch);
  parser.add_option("--snapshot", selector.snapshot.name, "A named snapshot")->excludes("--epoch");
}

Status check_interrupt() {
  if (!has_received_signal) return {};
  is_signal_reported = true;
  return {ErrorCode::kInterrupted, "a signal arrived"};
}

void interrupt_command() { has_received_signal = true; }

CleanupScope::CleanupScope() {
  is_in_cleanup = true;
  is_signal_reported = has_received_signal;
}

CleanupScope::~CleanupScope() { is_in_cleanup = false; }

Result<Container> open_container(const Session& session, const std::string& name,
                                 bool prunes_pins) {
  install_interrupt_handlers();
  const auto client =
      Client::connect(session.get_config_path(), {.unreachable_timeout = std::chrono::minutes(1),
                                                  .should_interrupt = should_cancel_call,
                                                  .prunes_pins = prunes_pins});
  RETURN_IF_ERROR(client);
  return client->open_container(name);
}

Status read_snapshot(const Session& session, const SnapshotSelector& selector,
                     const std::function<Status(const Snapshot&)>& read) {
  const auto container =
      open_container(session, selector.container, /*prunes_pins=*/!selector.snapshot.epoch);
  RETURN_IF_ERROR(container);
  auto snapshot = container->acquire_snapshot(selector.snapshot);
  RETURN_IF_ERROR(snapshot);
  const Status read_status = read(*snapshot);
  const CleanupScope cleanup;
  // The read's result is complete, and the host prunes the pin of a process that has exited.
  if (const Status status = snapshot->release(); !status.is_ok()) {
    print_warning(fmt::format("cannot release the pin of epoch {}: {}", snapshot->get_epoch(),
                              status.to_string()));
  }
  return read_status;
}

void add_index_option(CLI::App& parser, const std::string& name, Shape& values,
                      const std::string& description) {
  add_number(parser, name, values, description, 0, kMaxDimensionLength)
      ->delimiter(',')
      ->allow_extra_args(false);
}

Result<Hyperslab> resolve_box(const Shape& shape, Shape start, Shape count) {
  if (start.empty()) start.resize(shape.size());
  if (count.empty() && start.size() == shape.size()) {
    for (size_t dimension = 0; dimension < shape.size(); ++dimension) {
      count.push_back(shape[dimension] - std::min(shape[dimension], start[dimension]));
    }
  }
  bool is_inside = start.size() == shape.size() && count.size() == shape.size();
  for (size_t dimension = 0; is_inside && dimension < shape.size(); ++dimension) {
    is_inside = start[dimension] <= shape[dimension] &&
                count[dimension] <= shape[dimension] - start[dimension];
  }
  if (is_inside) return Hyperslab{std::move(start), std::move(count)};
  return make_error(ErrorCode::kInvalidArgument, "start {} and count {} do not fit shape {}", start,
                    count, shape);
}

double get_byte_count(const Shape& shape, uint32_t element_bytes) {
  double byte_count = element_bytes;
  for (const uint64_t length : shape) byte_count *= static_cast<double>(length);
  return byte_count;
}

}  // namespace epochstore::cli

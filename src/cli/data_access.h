#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cli/command.h"
#include "epochstore/client.h"

// What the commands that read and write objects share.
namespace epochstore::cli {

struct SnapshotSelector {
  std::string container;
  SnapshotOptions snapshot;
};

// Adds the container argument, --epoch and --snapshot.
void add_snapshot_selector(CLI::App& parser, SnapshotSelector& selector);

// From here on, the first SIGINT, SIGTERM, SIGHUP or SIGPIPE interrupts the command instead of
// ending the process, so that it releases its pin or aborts its epoch.
// A command that names an epoch clears `prunes_pins`, since an exited process's pin may retain it.
Result<Container> open_container(const Session& session, const std::string& name,
                                 bool prunes_pins = true);
// Fails in every call after such a signal. A library call can complete despite one, so a command
// calls this before it commits, and in each loop.
Status check_interrupt();
// Has the effect of such a signal.
void interrupt_command();

// A signal cancels every library call of every thread, except within this scope. There, an earlier
// signal cancels none, and a new one cancels one, so that an abort or a release runs to completion.
class CleanupScope {
 public:
  CleanupScope();
  CleanupScope(const CleanupScope&) = delete;
  CleanupScope& operator=(const CleanupScope&) = delete;
  ~CleanupScope();
};

// Holds a pin while `read` runs.
Status read_snapshot(const Session& session, const SnapshotSelector& selector,
                     const std::function<Status(const Snapshot&)>& read);

inline constexpr uint64_t kSlabBytes = uint64_t{64} << 20;

// Adds an option such as "--start 0,10,20".
void add_index_option(CLI::App& parser, const std::string& name, Shape& values,
                      const std::string& description);
// Returns the box with the given corner and size, if it lies within `shape`. An empty `start`
// means the origin, and an empty `count` the rest of the array.
Result<Hyperslab> resolve_box(const Shape& shape, Shape start, Shape count);
// A floating-point number, since it may exceed 64 bits.
double get_byte_count(const Shape& shape, uint32_t element_bytes);

}  // namespace epochstore::cli

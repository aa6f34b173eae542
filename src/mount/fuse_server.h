#pragma once

#include <filesystem>
#include <memory>

#include "mount/node_tree.h"

namespace epochstore::mount {

// Serves a NodeTree read-only, to the calling user alone, from threads of its own.
class FuseServer {
 public:
  // `directory` is an absolute path. `on_unmount` runs, on any thread, if somebody else unmounts
  // it.
  static Result<std::unique_ptr<FuseServer>> start(NodeTree tree,
                                                   const std::filesystem::path& directory,
                                                   WarningHandler warn,
                                                   std::function<void()> on_unmount);
  // Waits for the reads in progress, and unmounts. Files that are still open then fail every read.
  virtual ~FuseServer() = default;
};

}  // namespace epochstore::mount

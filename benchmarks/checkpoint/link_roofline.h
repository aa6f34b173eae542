#pragma once

#include <string>
#include <vector>

#include "benchmarks/checkpoint/options.h"
#include "common/file.h"

// The link roofline: plain TCP moves three copies of a checkpoint's bytes, in equal shares, from
// the client hosts to a sink beside each server. A sink grants a few blocks at a time, because
// incast losses otherwise stall single streams for many seconds.
namespace epochstore::bench {

// Discards what sources send to `address`. Returns only with an error.
Status run_link_sink(const std::string& address);

// One writer process's part of the transfer. Only the first few processes of each host have one.
class LinkSource {
 public:
  LinkSource(const CheckpointOptions& options, uint32_t process_index)
      : options_(options), process_index_(process_index) {}

  Status connect_to_sinks();
  // Returns once every sink has confirmed its last byte, and closes the connections.
  Status send_shares();

 private:
  uint32_t get_source_count() const;

  const CheckpointOptions& options_;
  const uint32_t process_index_;
  std::vector<ScopedDescriptor> sockets_;
};

}  // namespace epochstore::bench

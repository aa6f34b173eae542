#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <string>
#include <vector>

#include "coordinator/leader/leader_context.h"
#include "coordinator/leader/retention_log.h"

namespace epochstore::coordinator {

// Encodes the wire::ContainerDirective of each server. Most fields are equal for all servers, so
// they are encoded once per log entry.
class ContainerEncoder {
 public:
  // What one server has received in its session, by container. Never iterated.
  struct SessionState {
    struct Retention {
      RetentionLog::Position position;
      bool is_witness = false;
    };

    boost::unordered_flat_map<uint64_t, uint64_t> groups_tokens;
    boost::unordered_flat_map<uint64_t, Retention> retentions;  // Only of large retained sets.
  };

  // Of the current containers with a server's. See wire::Directive::unchanged_containers.
  struct Comparison {
    std::vector<uint64_t> changed_ids;
    std::vector<uint64_t> unchanged_ids;
  };

  explicit ContainerEncoder(const LeaderContext& context) : context_(context) {}

  // `fields` has the seal orders and the named snapshots.
  std::string encode_container(ServerId server, const Container& container,
                               wire::ContainerDirective fields, SessionState& session);
  Comparison compare_tokens(const wire::RegisterServerRequest& request);
  // The container was deleted, or its directives differ other than by a seal or a history.
  void record_change(uint64_t container);

 private:
  // The arrays have one element for other servers, and one for witnesses.
  struct Encoding {
    uint64_t log_index = 0;
    RetentionLog retention;
    // These are as of `log_index`, and empty until needed.
    std::array<std::string, 2> shared_fields;
    std::array<std::string, 2> retention_fields;
    // Of both. It lasts until record_change(), like a session's copy. 0 until needed.
    std::array<uint64_t, 2> hashes{};
  };

  // Every server compares all containers after an election, so their hashes are contiguous.
  struct HashTable {
    uint64_t log_index = 0;
    // Ascending by container. The hash is 0 for one that a directive must describe.
    std::vector<std::pair<uint64_t, uint64_t>> entries;
  };

  // Updates it to the current log entry, with its `shared_fields` and hash.
  Encoding& get_encoding(const Container& container, bool is_witness);
  const HashTable& get_hash_table(bool is_witness);
  // Covers what the state_token of every server has in common.
  uint64_t compute_state_hash(const Container& container, bool is_witness);

  const LeaderContext& context_;
  std::map<uint64_t, Encoding> encodings_;  // By container.
  std::array<HashTable, 2> hash_tables_;
};

}  // namespace epochstore::coordinator

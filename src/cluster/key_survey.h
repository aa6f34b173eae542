#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/admin_client.h"

namespace epochstore::cluster {

// What a node accepts, compared with the newest key of the operator's key file.
enum class KeyState : uint8_t {
  kNewKeyOnly,
  kBothKeys,  // That key and another one.
  kLacksNewKey,
  kDown,
};

struct NodeKeyState {
  NodeId id;
  KeyState state = KeyState::kDown;
};

struct KeySurvey {
  std::vector<NodeKeyState> nodes;
  // An error if no leader named the servers. `nodes` then has only those of the config.
  Status completeness;
};

std::string_view get_key_state_name(KeyState state);

// Returns the state of every node, which it finds by a handshake with the newest key alone. While a
// node's state differs from the key file, it waits a few seconds for nodes to read their own files.
Result<KeySurvey> survey_keys(AdminClient& admin);

// Returns a text such as "server-1, server-2", or an empty one if no node is in `state`.
std::string format_nodes_in_state(std::span<const NodeKeyState> nodes, KeyState state);

}  // namespace epochstore::cluster

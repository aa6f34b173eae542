#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>

#include "protocol/schema/control_service.pb.h"

namespace epochstore {

// A server's last directive of each container, so that the leader sends only what has changed. The
// rest of the server sees whole directives.
class DirectiveCache {
 public:
  // Restores what the leader has omitted, and keeps the result. Returns false, and forgets all
  // containers, if the directive refers to one that is not cached.
  bool expand_directive(wire::Directive& directive);
  // Lists the containers whose histories the server still has, according to `get_groups_token`.
  void add_state_tokens(absl::FunctionRef<uint64_t(uint64_t container)> get_groups_token,
                        wire::RegisterServerRequest& request) const;

 private:
  struct Entry {
    uint64_t state_token = 0;
    uint64_t groups_token = 0;
    std::string shared_fields;  // An encoded wire::ContainerDirective.
  };

  bool expand_containers(wire::Directive& directive);
  bool restore_retention(wire::ContainerDirective& container) const;
  static Entry make_entry(wire::ContainerDirective& container);

  std::map<uint64_t, Entry> entries_;  // By container.
};

}  // namespace epochstore

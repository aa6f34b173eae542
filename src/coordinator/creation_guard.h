#pragma once

#include <fmt/format.h>

#include <set>

#include "coordinator/state/membership.h"
#include "protocol/problem.h"
#include "protocol/schema/control_service.pb.h"

namespace epochstore::coordinator {

// Decides whether coordinators without a log belong to a new cluster. An empty data directory looks
// the same after the loss of a disk, so the servers decide: while there is no leader, each of them
// sends its registration to every coordinator in turn.
class CreationGuard {
 public:
  explicit CreationGuard(size_t server_count) : required_count_(server_count / 2 + 1) {}

  void record_registration(const wire::RegisterServerRequest& request) {
    if (request.server() >= kMaxServerCount) return;
    (request.has_state() ? empty_servers_ : used_servers_).erase(ServerId(request.server()));
    (request.has_state() ? used_servers_ : empty_servers_).insert(ServerId(request.server()));
  }

  bool may_create_log() const {
    return used_servers_.empty() && empty_servers_.size() >= required_count_;
  }

  // For a coordinator that has no log, and has found none on its peers.
  void describe_missing_log(wire::NodeStatus& status) const {
    status.set_is_ready(false);
    if (used_servers_.empty()) {
      status.set_detail(fmt::format("creates the log once {} servers have started; {} have",
                                    required_count_, empty_servers_.size()));
      return;
    }
    status.set_detail("has no log, but the servers hold the data of an existing cluster");
    *status.add_problems() = make_problem(
        "log_missing", status.detail(),
        "restart the coordinators on their original data directories; if those are lost, run "
        "`epochstore cluster rebuild-log`");
  }

 private:
  size_t required_count_;
  std::set<ServerId> empty_servers_;
  std::set<ServerId> used_servers_;
};

}  // namespace epochstore::coordinator

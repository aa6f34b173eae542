#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

#include "protocol/group_layout.h"
#include "protocol/schema/message.pb.h"
#include "simulator/history.h"

namespace epochstore::simulation {

// Checks the two-copy rule on the messages between servers and coordinators. A commit that counted
// an incomplete or restarted replica loses data only after further faults, which are outside the
// fault model, so no client can observe it.
class CertificateChecker {
 public:
  // `server` is the name of the node that sent the report or received the directive.
  void record_report(const std::string& server, const wire::ServerReport& report);
  void record_directive(const std::string& server, const wire::Directive& directive);
  // Requires of each committed digest that its certificates survive the loss of any one failure
  // domain: k distinct slots must remain. A certificate counts if its replica was complete, and its
  // server did not register a new incarnation between the report and the commit. `layout` is the
  // only one that can be coded.
  void check_commits(const GroupLayout& layout, History& history) const;

 private:
  using Certificate = std::tuple<uint64_t /*container*/, EpochNumber, uint32_t /*group*/,
                                 std::string /*encoded digest*/>;
  struct Server {
    uint64_t incarnation = 0;
    std::map<Certificate, std::set<uint64_t /*assignment*/>> certificates;
    std::string failure_domain;
    std::map<std::pair<uint32_t /*group*/, uint64_t /*assignment*/>, uint32_t> slots;
  };

  void record_members(uint32_t group, const wire::GroupEntry& entry);
  // Returns the distinct slots of the valid certificates outside `lost_domain`.
  size_t count_slots(const Certificate& commit, std::string_view lost_domain) const;
  Server& get_server(uint32_t id) { return servers_[fmt::format("server-{}", id)]; }

  std::map<std::string, Server> servers_;
  std::set<Certificate> commits_;
};

}  // namespace epochstore::simulation

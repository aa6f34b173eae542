#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>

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
  // Requires two servers for each committed digest that reported it on a complete replica, and that
  // did not register a new incarnation between that report and the commit.
  void check_commits(History& history) const;

 private:
  using Certificate = std::tuple<uint64_t /*container*/, EpochNumber, uint32_t /*group*/,
                                 std::string /*encoded digest*/>;
  struct Server {
    uint64_t incarnation = 0;
    std::set<Certificate> certificates;
  };

  std::map<std::string, Server> servers_;
  std::set<Certificate> commits_;
};

}  // namespace epochstore::simulation

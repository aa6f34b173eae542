#include "protocol/failure_domains.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "common/letter_case.h"

namespace epochstore {

ServerDomains number_domains(const wire::ClusterMap& map) {
  std::set<std::string> active_domains;
  for (const wire::ServerEntry& server : map.servers()) {
    if (active_domains.size() == kReplicaCount) break;
    if (server.state() != wire::ServerEntry::ACTIVE) continue;
    active_domains.insert(to_lower_case(server.failure_domain()));
  }
  const bool should_ignore_case = active_domains.size() >= kReplicaCount;
  boost::unordered_flat_map<std::string, uint32_t> numbers;  // Never iterated.
  numbers.reserve(map.servers_size());
  ServerDomains domains;
  for (const wire::ServerEntry& server : map.servers()) {
    const std::string& name = server.failure_domain();
    const std::string key = should_ignore_case ? to_lower_case(name) : name;
    domains.push_back(numbers.try_emplace(key, numbers.size()).first->second);
  }
  return domains;
}

}  // namespace epochstore

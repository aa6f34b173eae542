#include "migration/log_v8/failure_domains.h"

#include <map>
#include <set>

#include "common/letter_case.h"

namespace epochstore::migration::log_v8 {

ServerDomains number_domains(const wire::ClusterMap& map) {
  std::set<std::string> active_domains;
  for (const wire::ServerEntry& server : map.servers()) {
    if (server.state() != wire::ServerEntry::ACTIVE) continue;
    active_domains.insert(to_lower_case(server.failure_domain()));
  }
  const bool should_ignore_case = active_domains.size() >= kReplicaCount;
  std::map<std::string, uint32_t> numbers;
  ServerDomains domains;
  for (const wire::ServerEntry& server : map.servers()) {
    const std::string& name = server.failure_domain();
    const std::string key = should_ignore_case ? to_lower_case(name) : name;
    domains.push_back(numbers.try_emplace(key, numbers.size()).first->second);
  }
  return domains;
}

}  // namespace epochstore::migration::log_v8

#include "coordinator/state/witness_set.h"

#include <algorithm>
#include <map>

#include "common/hash.h"
#include "common/letter_case.h"
#include "protocol/failure_domains.h"

namespace epochstore::coordinator {
namespace {

// Smaller sets need the spare witness to commit while two servers are down, or one of three.
constexpr int kMinRedundantWitnessCount = 6;

int get_majority_size(int witness_count) { return witness_count / 2 + 1; }

int get_record_quorum_size(int witness_count) {
  const int common_count = witness_count >= kMinRedundantWitnessCount ? 2 : 1;
  return witness_count - get_majority_size(witness_count) + common_count;
}

wire::ServerEntry::State get_state(const wire::ClusterMap& map, ServerId server) {
  return map.servers(static_cast<int>(server.value)).state();
}

bool has_quorum(const wire::ClusterMap& map, int (*get_quorum_size)(int),
                ServerPredicate is_counted) {
  const auto has_quorum_of = [&](const auto& servers) {
    int count = 0;
    bool lacks_witness = false;
    for (const uint32_t id : servers) {
      if (is_counted(ServerId(id))) {
        ++count;
      } else if (get_state(map, ServerId(id)) != wire::ServerEntry::REMOVED) {
        lacks_witness = true;
      }
    }
    return !lacks_witness || count >= get_quorum_size(servers.size());
  };
  return has_quorum_of(map.witnesses().servers()) && has_quorum_of(map.witnesses().next_servers());
}

struct Candidate {
  int index_in_domain = 0;
  bool is_new = false;
  uint64_t hash = 0;  // Consecutive ids often share a host.
  ServerId server;

  auto operator<=>(const Candidate&) const = default;
};

}  // namespace

std::set<ServerId> list_witnesses(const wire::ClusterMap& map) {
  std::set<ServerId> servers;
  for (const uint32_t id : map.witnesses().servers()) servers.emplace(id);
  for (const uint32_t id : map.witnesses().next_servers()) servers.emplace(id);
  return servers;
}

bool is_witness(const wire::ClusterMap& map, ServerId server) {
  return std::ranges::binary_search(map.witnesses().servers(), server.value) ||
         std::ranges::binary_search(map.witnesses().next_servers(), server.value);
}

bool has_acceptance_quorum(const wire::ClusterMap& map, ServerPredicate is_counted) {
  return has_quorum(map, get_majority_size, is_counted);
}

bool has_record_quorum(const wire::ClusterMap& map, ServerPredicate is_counted) {
  return has_quorum(map, get_record_quorum_size, is_counted);
}

bool has_restart_quorum(const wire::ClusterMap& map, ServerPredicate is_counted) {
  if (!has_acceptance_quorum(map, is_counted) || !has_record_quorum(map, is_counted)) return false;
  const auto get_domain = [&](uint32_t id) {
    return to_lower_case(map.servers(static_cast<int>(id)).failure_domain());
  };
  const auto can_hide_revision = [&](const auto& servers) {
    int absent_count = 0;
    bool lacks_witness = false;
    std::map<std::string, int> counts_by_domain;
    for (const uint32_t id : servers) {
      if (is_counted(ServerId(id))) {
        ++counts_by_domain[get_domain(id)];
      } else {
        ++absent_count;
        lacks_witness |= get_state(map, ServerId(id)) != wire::ServerEntry::REMOVED;
      }
    }
    return lacks_witness && std::ranges::any_of(counts_by_domain, [&](const auto& entry) {
             return absent_count + entry.second >= get_record_quorum_size(servers.size());
           });
  };
  return !can_hide_revision(map.witnesses().servers()) &&
         !can_hide_revision(map.witnesses().next_servers());
}

std::vector<uint32_t> select_witnesses(const wire::ClusterMap& map, ServerPredicate is_usable) {
  const ServerDomains domains = number_domains(map);
  std::map<uint32_t, std::vector<Candidate>> usable_servers, unusable_witnesses;  // By domain.
  for (const ServerId server : domains.get_ids()) {
    if (get_state(map, server) != wire::ServerEntry::ACTIVE) continue;
    const Candidate candidate{.is_new = !is_witness(map, server),
                              .hash = compute_hash64("witness", server.value),
                              .server = server};
    if (is_usable(server)) {
      usable_servers[domains[server]].push_back(candidate);
    } else if (!candidate.is_new) {
      unusable_witnesses[domains[server]].push_back(candidate);
    }
  }
  // merge() adds only the domains that have no usable server.
  if (usable_servers.size() < kReplicaCount) usable_servers.merge(unusable_witnesses);

  // The failure domains take turns.
  std::vector<Candidate> candidates;
  for (auto& [domain, servers] : usable_servers) {
    std::ranges::sort(servers);
    for (int index = 0; index < std::min<int>(std::ssize(servers), kMaxWitnessCount); ++index) {
      candidates.emplace_back(servers[index]).index_in_domain = index;
    }
  }
  std::ranges::sort(candidates);
  for (int count = std::min<int>(std::ssize(candidates), kMaxWitnessCount); count >= kReplicaCount;
       --count) {
    const int largest_domain_size = candidates[count - 1].index_in_domain + 1;
    if (count - largest_domain_size <
        std::max(get_majority_size(count), get_record_quorum_size(count))) {
      continue;
    }
    std::vector<uint32_t> servers(count);
    for (int index = 0; index < count; ++index) servers[index] = candidates[index].server.value;
    std::ranges::sort(servers);
    return servers;
  }
  return {};
}

void add_initial_witnesses(wire::ClusterMap& map) {
  if (!map.witnesses().servers().empty()) return;
  for (const uint32_t server : select_witnesses(map, [](ServerId) { return true; })) {
    map.mutable_witnesses()->add_servers(server);
  }
}

}  // namespace epochstore::coordinator

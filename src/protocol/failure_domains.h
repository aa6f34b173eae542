// Copies count by failure domain, since a group has two members in one while a replica moves within
// it, or after a server has changed its domain.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/id_vector.h"
#include "common/identifiers.h"
#include "protocol/quorum.h"
#include "protocol/schema/common.pb.h"

namespace epochstore {

// Each server's failure domain, as an integer below the server count.
using ServerDomains = IdVector<ServerId, uint32_t>;

// Letter case is ignored, since earlier releases accepted two spellings of one domain, unless the
// active servers would then have fewer than kReplicaCount domains.
ServerDomains number_domains(const wire::ClusterMap& map);

// The distinct failure domains of some servers. Copies of data are counted by CopySet instead.
class DomainSet {
 public:
  void add_domain(uint32_t domain) {
    if (!has_domain(domain)) domains_.push_back(domain);
  }
  bool has_domain(uint32_t domain) const {
    return std::ranges::find(domains_, domain) != domains_.end();
  }
  int get_count() const { return static_cast<int>(domains_.size()); }

 private:
  absl::InlinedVector<uint32_t, kReplicaCount + 1> domains_;
};

}  // namespace epochstore

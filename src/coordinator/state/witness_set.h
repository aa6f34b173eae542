// The quorums of wire::WitnessSet, and the choice of its servers. spec/witnesses.pml checks that a
// log which an acceptance quorum accepts has every revision that a record quorum has recorded.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <vector>

#include "common/identifiers.h"
#include "protocol/schema/common.pb.h"

namespace epochstore::coordinator {

// Bounds the cost of a pin. Twelve witnesses in three failure domains tolerate the loss of one
// domain and of one further server.
inline constexpr int kMaxWitnessCount = 12;

using ServerPredicate = absl::FunctionRef<bool(ServerId)>;

// During a change, these cover both sets.
std::set<ServerId> list_witnesses(const wire::ClusterMap& map);
bool is_witness(const wire::ClusterMap& map, ServerId server);

// An acceptance quorum is a majority. A record quorum shares a server with every majority, and in a
// set of six or more it shares two, so that one may have an old disk. During a change, a quorum is
// one of each set. All witnesses that are not removed always form a quorum.
bool has_acceptance_quorum(const wire::ClusterMap& map, ServerPredicate is_counted);
bool has_record_quorum(const wire::ClusterMap& map, ServerPredicate is_counted);
// A quorum of both kinds that shares servers of two failure domains with every record quorum. The
// old disks of a coordinator and of one whole domain then cannot hide a revision together.
bool has_restart_quorum(const wire::ClusterMap& map, ServerPredicate is_counted);

// Returns the largest set that keeps both quorums without any one failure domain, in ascending
// order, or nothing if there is none. It prefers the current witnesses. An active server is a
// candidate if `is_usable`, or if it is a witness whose failure domain the set cannot do without.
std::vector<uint32_t> select_witnesses(const wire::ClusterMap& map, ServerPredicate is_usable);

// Gives a map that has no witnesses its first ones.
void add_initial_witnesses(wire::ClusterMap& map);

}  // namespace epochstore::coordinator

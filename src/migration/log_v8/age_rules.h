#pragma once

#include <map>
#include <set>

#include "epochstore/types.h"
#include "migration/log_v8/wire.pb.h"

// Retention by age. A rule divides the log's uptime without outages (see stored::LogEntry) into
// intervals, and retains the first epoch of the current interval and of those that cover its
// duration.
//
// The current interval is that of the container's newest commit. Only a commit or a change of the
// settings therefore releases an epoch: no clock does, and a container that is not written keeps
// its history.
namespace epochstore::migration::log_v8 {

// The most epochs that valid `rules` retain.
uint64_t count_max_aged_epochs(const wire::AgeRules& rules);
// The same, with the newest retain_count epochs.
uint64_t count_max_retained_epochs(const wire::ContainerSettings& settings);

// `uptimes_ms` has the commit times of the candidates, which include the newest epoch.
std::set<EpochNumber> select_aged_epochs(const wire::AgeRules& rules,
                                         const std::map<EpochNumber, uint64_t>& uptimes_ms);

}  // namespace epochstore::migration::log_v8

#pragma once

#include "benchmarks/checkpoint/rados/pool.h"

// Ceph's fastest use: in each epoch, a rank writes one new object with all its data. A reader must
// know the writers' decomposition.
namespace epochstore::bench {

// An empty `blosc_codec` turns compression off.
Result<std::unique_ptr<Session>> connect_rank_object_session(const CheckpointOptions& options,
                                                             const std::string& container_name,
                                                             std::string blosc_codec);
Status remove_rank_objects(const Pool& pool, const CheckpointOptions& options, EpochNumber epoch);
Result<double> measure_compression_ratio(const Pool& pool, const CheckpointOptions& options,
                                         EpochNumber epoch);

}  // namespace epochstore::bench

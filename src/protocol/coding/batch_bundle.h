#pragma once

#include <cstdint>

#include "protocol/data/batch.h"

// A bundle holds the encodings of one coded batch for all slots in one buffer, so that it passes
// from a rank to its sender like any other batch. It never leaves the host.
//
// bundle: kBatchPrefixBytes zeros, which start no batch; slot count (1 byte); per slot the offset
//         and size of its encoding (4 each); then the encodings, in any order and with any gaps
namespace epochstore {

// Returns the size of what precedes the encodings.
size_t get_bundle_header_bytes(uint32_t slot_count);
void write_bundle_header(const Buffer& bundle, uint32_t slot_count);
// `encoding` lies within `bundle`.
void set_bundle_slot(const Buffer& bundle, uint32_t slot, std::string_view encoding);

// Returns the size that `batch` has with all data fragments in place of its own. Quotas count it.
size_t count_copy_bytes(const BatchView& batch);

bool is_bundle(const Buffer& bytes);
// Returns an empty buffer if `bundle` has no valid entry for `slot`. An agent does not trust the
// memory of its processes.
Buffer get_bundle_slot(const Buffer& bundle, uint32_t slot);

}  // namespace epochstore

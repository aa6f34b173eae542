// The entries of a wire::SealReport, whichever of its two lists has them.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/group_digests.h"

namespace epochstore {

// The fields of a wire::SealReport::Group that a plain entry also has.
struct SealEntry {
  GroupId group;
  uint64_t assignment = 0;
  bool is_complete = false;
  Digest digest;
  uint64_t estimated_bytes = 0;
  uint64_t data_bytes = 0;
  // The other fields. It points into the report, and is null for a plain entry.
  const wire::SealReport::Group* details = nullptr;
};

void add_seal_entry(wire::SealReport::Group entry, wire::SealReport& report);
// Skips the plain entries if their lists differ in length.
void visit_seal_entries(const wire::SealReport& report,
                        absl::FunctionRef<void(const SealEntry&)> visit);

}  // namespace epochstore

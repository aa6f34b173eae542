#include "protocol/seal_report.h"

namespace epochstore {
namespace {

// Compares sizes instead of naming the other fields, so that a new field is never dropped.
bool is_plain(const wire::SealReport::Group& entry) {
  wire::SealReport::Group plain;
  plain.set_group(entry.group());
  plain.set_assignment(entry.assignment());
  plain.set_is_complete(true);
  if (entry.has_digest()) *plain.mutable_digest() = entry.digest();
  plain.set_estimated_bytes(entry.estimated_bytes());
  plain.set_data_bytes(entry.data_bytes());
  return entry.is_complete() && plain.ByteSizeLong() == entry.ByteSizeLong();
}

}  // namespace

void add_seal_entry(wire::SealReport::Group entry, wire::SealReport& report) {
  if (!is_plain(entry)) {
    *report.add_groups() = std::move(entry);
    return;
  }
  wire::SealReport::PlainGroups& plain = *report.mutable_plain_groups();
  add_group_digest(GroupId(entry.group()), decode_digest(entry.digest()), *plain.mutable_digests());
  plain.add_assignments(entry.assignment());
  plain.add_estimated_bytes(entry.estimated_bytes());
  plain.add_data_bytes(entry.data_bytes());
}

void visit_seal_entries(const wire::SealReport& report,
                        absl::FunctionRef<void(const SealEntry&)> visit) {
  for (const wire::SealReport::Group& entry : report.groups()) {
    visit({GroupId(entry.group()), entry.assignment(), entry.is_complete(),
           decode_digest(entry.digest()), entry.estimated_bytes(), entry.data_bytes(), &entry});
  }
  const wire::SealReport::PlainGroups& plain = report.plain_groups();
  const wire::GroupDigests& digests = plain.digests();
  const int count = digests.groups_size();
  if (!has_parallel_lists(digests) || plain.assignments_size() != count ||
      plain.estimated_bytes_size() != count || plain.data_bytes_size() != count) {
    return;
  }
  for (int index = 0; index < count; ++index) {
    visit({GroupId(digests.groups(index)), plain.assignments(index), /*is_complete=*/true,
           get_group_digest(digests, index), plain.estimated_bytes(index),
           plain.data_bytes(index)});
  }
}

}  // namespace epochstore

#include "coordinator/log_restore/lineage_rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/error.h"

namespace epochstore::coordinator {
namespace {

// Omits the last revisions if they changed only pins, since a rebuild replaces all pins.
std::vector<wire::Leadership> list_leaderships(const wire::ClusterRecord& record) {
  const wire::LogRevision& revision = record.revision();
  std::vector<wire::Leadership> leaderships;
  for (wire::Leadership leadership : record.leaderships()) {
    const uint64_t last_number =
        leadership.id() == revision.leadership() ? revision.number() : leadership.last_number();
    // No revision has the numbers that a rebuild has skipped.
    leadership.set_first_number(
        std::max(leadership.first_number(), last_number / kIndexesPerLog * kIndexesPerLog));
    leadership.set_last_number(
        std::min(last_number, revision.number() - revision.pin_revision_count()));
    if (leadership.first_number() <= leadership.last_number()) leaderships.push_back(leadership);
  }
  return leaderships;
}

Status make_fork_error(const Inventories& inventories, uint64_t number) {
  std::map<uint64_t, std::set<uint32_t>> servers;  // By leadership.
  for (const wire::Inventory* inventory : inventories) {
    for (const wire::Leadership& leadership : list_leaderships(inventory->cluster())) {
      if (leadership.first_number() > number || leadership.last_number() < number) continue;
      servers[leadership.id()].insert(inventory->server());
    }
  }
  const auto& witnesses = inventories.front()->cluster().witnesses().servers();
  std::vector<std::string> sides;
  sides.reserve(servers.size());
  for (const auto& [id, side] : servers) {
    const auto witness_count =
        std::ranges::count_if(witnesses, [&](uint32_t server) { return side.contains(server); });
    sides.push_back(fmt::format("servers {} ({} witnesses)", fmt::join(side, ", "), witness_count));
  }
  return make_error(
      ErrorCode::kConflict,
      "the coordinators' log was restored, and its two histories differ from "
      "revision {} on: the state of {}. Only the history that most witnesses have was "
      "confirmed: start the servers of the other on empty data directories",
      number, fmt::join(sides, " contradicts that of "));
}

}  // namespace

Result<stored::Lineage> rebuild_lineage(const Inventories& inventories) {
  const wire::ClusterRecord& newest = inventories.front()->cluster();
  // By first_number and id.
  std::map<std::pair<uint64_t, uint64_t>, uint64_t> last_numbers;
  for (const wire::Inventory* inventory : inventories) {
    // The caller reports the record of another log.
    if (inventory->cluster().revision().log_id() != newest.revision().log_id()) continue;
    for (const wire::Leadership& leadership : list_leaderships(inventory->cluster())) {
      uint64_t& last_number = last_numbers[{leadership.first_number(), leadership.id()}];
      last_number = std::max(last_number, leadership.last_number());
    }
  }
  stored::Lineage lineage;
  lineage.set_log_id(newest.revision().log_id());
  // Servers of release 0.8.0 recorded no leaderships.
  lineage.set_forgotten_through(newest.leaderships().empty()
                                    ? newest.revision().number()
                                    : newest.leaderships(0).first_number() - 1);
  uint64_t previous_number = 0;
  for (const auto& [key, last_number] : last_numbers) {
    const auto [first_number, id] = key;
    if (first_number <= previous_number) return make_fork_error(inventories, first_number);
    previous_number = last_number;
    if (last_number <= lineage.forgotten_through()) continue;
    wire::LogRevision& revision = *lineage.add_last_revisions();
    revision.set_number(last_number);
    revision.set_leadership(id);
  }
  return lineage;
}

}  // namespace epochstore::coordinator

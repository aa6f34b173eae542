#include "coordinator/log_restore/lineage_rebuild.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "common/error.h"
#include "protocol/container_record.h"

namespace epochstore::coordinator {
namespace {

uint64_t get_base_number(const wire::ClusterRecord& record) {
  return epochstore::get_base_number(record.revision());
}

// Up to get_base_number().
std::vector<wire::Leadership> list_leaderships(const wire::ClusterRecord& record) {
  const wire::LogRevision& revision = record.revision();
  std::vector<wire::Leadership> leaderships;
  for (wire::Leadership leadership : record.leaderships()) {
    const uint64_t last_number =
        leadership.id() == revision.leadership() ? revision.number() : leadership.last_number();
    // No revision has the numbers that a rebuild has skipped.
    leadership.set_first_number(
        std::max(leadership.first_number(), last_number / kIndexesPerLog * kIndexesPerLog));
    leadership.set_last_number(std::min(last_number, get_base_number(record)));
    if (leadership.id() != 0 && leadership.first_number() <= leadership.last_number())
      leaderships.push_back(leadership);
  }
  if (!leaderships.empty()) return leaderships;
  // A record of release 0.8.0 has no list, and pins can have displaced the others from one.
  wire::Leadership base;
  base.set_id(revision.pin_revision_count() == 0 ? revision.leadership()
                                                 : revision.base_leadership());
  base.set_first_number(get_base_number(record));
  base.set_last_number(base.first_number());
  if (base.id() != 0) leaderships.push_back(base);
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

void report_unverifiable_servers(const Inventories& inventories,
                                 std::vector<std::string>& undecided) {
  std::set<uint32_t> servers;
  for (const wire::Inventory* inventory : inventories) {
    if (!is_verified_record(inventory->cluster(), inventories.front()->cluster())) {
      servers.insert(inventory->server());
    }
  }
  if (servers.empty()) return;
  undecided.push_back(fmt::format(
      "servers {} have missed too many leader changes to be verified; they discard each replica "
      "whose digests the rebuilt log does not confirm, and copy it from the other members",
      fmt::join(servers, ", ")));
}

}  // namespace

uint64_t get_min_verified_revision(const wire::ClusterRecord& newest) {
  // Servers of release 0.8.0 recorded no leaderships.
  if (newest.leaderships().empty()) return newest.revision().number() + 1;
  uint64_t number = 0;
  for (const wire::Leadership& leadership : std::views::reverse(newest.leaderships())) {
    if (leadership.id() == 0) break;
    number = leadership.first_number();
  }
  return std::min(number, get_base_number(newest));
}

bool is_verified_record(const wire::ClusterRecord& record, const wire::ClusterRecord& newest) {
  return record.revision().leadership() == newest.revision().leadership() ||
         get_base_number(record) >= get_min_verified_revision(newest);
}

Result<stored::Lineage> rebuild_lineage(const Inventories& inventories,
                                        std::vector<std::string>& undecided) {
  const wire::ClusterRecord& newest = inventories.front()->cluster();
  stored::Lineage lineage;
  lineage.set_log_id(newest.revision().log_id());
  if (newest.leaderships().empty()) {  // Servers of release 0.8.0 recorded none.
    lineage.set_forgotten_through(newest.revision().number());
    return lineage;
  }
  std::map<uint64_t, wire::Leadership> leaderships_by_id;
  for (const wire::Inventory* inventory : inventories) {
    // The caller reports the record of another log.
    if (inventory->cluster().revision().log_id() != lineage.log_id()) continue;
    for (const wire::Leadership& leadership : list_leaderships(inventory->cluster())) {
      wire::Leadership& merged =
          leaderships_by_id.try_emplace(leadership.id(), leadership).first->second;
      merged.set_first_number(std::min(merged.first_number(), leadership.first_number()));
      merged.set_last_number(std::max(merged.last_number(), leadership.last_number()));
    }
  }
  const auto values = std::views::values(leaderships_by_id);
  std::vector<wire::Leadership> leaderships(values.begin(), values.end());
  std::ranges::sort(leaderships, {}, &wire::Leadership::first_number);
  uint64_t previous_number = 0;
  const auto add_last_revision = [&](uint64_t number, uint64_t leadership) {
    wire::LogRevision& revision = *lineage.add_last_revisions();
    revision.set_number(previous_number = number);
    revision.set_leadership(leadership);
  };
  for (const wire::Leadership& leadership : leaderships) {
    const uint64_t first_number = leadership.first_number();
    if (first_number <= previous_number) return make_fork_error(inventories, first_number);
    // Leadership 0 stands for those that no record has, so that their servers are refused.
    if (first_number > previous_number + 1 && first_number % kIndexesPerLog != 0) {
      add_last_revision(first_number - 1, 0);
    }
    add_last_revision(leadership.last_number(), leadership.id());
  }
  report_unverifiable_servers(inventories, undecided);
  return lineage;
}

}  // namespace epochstore::coordinator

#include "common/error.h"
#include "fault_harness/workload.h"

namespace epochstore::fault_harness {
namespace {

// Returns the elements as runs: stamp, length, stamp, length, ...
Result<Json> read_elements(const ArrayReader& array, const Selection& selection) {
  const std::vector<uint64_t> indexes = list_element_indexes(selection);
  // The initial value exposes elements that the read does not set.
  std::vector<uint64_t> elements(indexes.size(), UINT64_MAX);
  RETURN_IF_ERROR(array.read(selection, {elements.data(), elements.size() * sizeof(uint64_t)}));
  std::vector<uint64_t> runs;
  for (uint64_t offset = 0; offset < elements.size(); ++offset) {
    const uint64_t stamp = mix_with_index(elements[offset], indexes[offset]);
    if (runs.empty() || runs[runs.size() - 2] != stamp) runs.insert(runs.end(), {stamp, 0});
    ++runs.back();
  }
  return Json(runs);
}

Result<Json> read_keys(const Snapshot& snapshot, std::string_view name,
                       const std::vector<std::string>& keys) {
  const Result<KeyValueReader> table = snapshot.open_key_value(name);
  RETURN_IF_ERROR(table);
  const Result<KeyValueReader::Values> values = table->get_many(keys);
  RETURN_IF_ERROR(values);
  Json digests = Json::array();
  for (const auto& value : *values) {
    digests.push_back(value ? Json(compute_value_digest(*value)) : Json());
  }
  return digests;
}

Result<Json> list_entries(const Snapshot& snapshot, std::string_view name, ListOptions options) {
  const Result<KeyValueReader> object = snapshot.open_key_value(name);
  RETURN_IF_ERROR(object);
  options.include_values = true;
  Json entries = Json::array();
  while (true) {
    const Result<Page<KeyValuePair>> page = object->list_keys(options);
    RETURN_IF_ERROR(page);
    for (const KeyValuePair& entry : page->entries) {
      entries.push_back(Json::array({entry.key, compute_value_digest(entry.value)}));
    }
    if (!page->next_start_key) return entries;
    options.start_key = *page->next_start_key;
  }
}

Result<Json> list_attributes(const Snapshot& snapshot) {
  const Result<Attributes> attributes = snapshot.get_attributes("");
  RETURN_IF_ERROR(attributes);
  Json entries = Json::array();
  for (const auto& [name, value] : *attributes) entries.push_back(Json::array({name, value.bytes}));
  return entries;
}

class SnapshotReader {
 public:
  SnapshotReader(Workload& workload, const Snapshot& snapshot, bool is_borrowed = false)
      : workload_(workload), snapshot_(snapshot), is_borrowed_(is_borrowed) {}

  void read_sample() {
    read_array_sample(kArrayName);
    read_array_sample(kArrayNames[1 + workload_.generate_below(kArrayNames.size() - 1)]);
    if (const uint32_t field_count = workload_.options.field_count; field_count != 0) {
      read_array_sample(make_field_name(workload_.generate_below(field_count)));
    }
    std::vector<std::string> keys;
    const uint32_t rank_count = workload_.options.rank_count;
    for (size_t index = 0; index < 16; ++index) {
      keys.push_back(make_key(index % 2 ? "rank" : "shared", workload_.generate_below(rank_count)));
    }
    read_key_sample(kTableName, keys);
    if (workload_.generate_below(2) == 0) return;
    for (std::string& key : keys) key = make_key("record", workload_.generate_below(kRecordCount));
    read_key_sample(kRecordsName, keys);
    if (workload_.generate_below(4) == 0) record_attributes();
  }

  void read_all_objects() {
    std::vector<std::string> array_names(kArrayNames.begin(), kArrayNames.end());
    for (uint32_t number = 0; number < workload_.options.field_count; ++number) {
      array_names.push_back(make_field_name(number));
    }
    for (const std::string& name : array_names) {
      if (const auto array = open_array(name)) {
        record_elements(name, *array, Hyperslab{{0, 0}, array->get_spec().shape, {1, 1}});
      }
    }
    for (const std::string_view name : {kTableName, kRecordsName, kLogName}) {
      record_listing(name, {});
    }
    record_attributes();
  }

 private:
  std::optional<ArrayReader> open_array(std::string_view name) {
    const Result<ArrayReader> array = snapshot_.open_array(name);
    if (array.is_ok()) return *array;
    record_read({{"kind", "open"}, {"object", name}}, array.status());
    return std::nullopt;
  }

  void read_array_sample(std::string_view name) {
    const auto array = open_array(name);
    if (!array) return;
    const uint64_t row_count = array->get_spec().shape[0];
    const uint64_t choice = workload_.generate_below(8);
    if (choice == 0) return record_elements(name, *array, workload_.generate_points(row_count, 16));
    const uint64_t max_row_count = choice == 1 && name == kBulkName ? kBulkRowCount / 3 : 24;
    record_elements(name, *array, workload_.generate_box(row_count, max_row_count, kColumnCount));
  }

  void read_key_sample(std::string_view name, const std::vector<std::string>& keys) {
    record_read({{"kind", "get"}, {"object", name}, {"keys", keys}},
                read_keys(snapshot_, name, keys));
    if (workload_.generate_below(4) != 0) return;
    // Up to 100 keys.
    const std::string& key = keys[workload_.generate_below(2)];
    record_listing(name, {.prefix = key.substr(0, key.size() - 2), .limit = 37});
  }

  void record_elements(std::string_view name, const ArrayReader& array,
                       const Selection& selection) {
    Json fields{{"object", name}, {"shape", array.get_spec().shape}};
    if (const auto* box = std::get_if<Hyperslab>(&selection)) {
      fields.update(
          {{"kind", "box"}, {"start", box->start}, {"count", box->count}, {"step", box->step}});
    } else {
      fields.update({{"kind", "points"}, {"indexes", std::get<IndexList>(selection).indexes}});
    }
    record_read(std::move(fields), read_elements(array, selection));
  }

  void record_attributes() {
    record_read({{"kind", "list"}, {"object", kAttributesName}, {"prefix", ""}},
                list_attributes(snapshot_));
  }

  void record_listing(std::string_view name, const ListOptions& options) {
    record_read({{"kind", "list"}, {"object", name}, {"prefix", options.prefix}},
                list_entries(snapshot_, name, options));
  }

  void record_read(Json fields, Result<Json> result) {
    fields["epoch"] = snapshot_.get_epoch();
    if (is_borrowed_) fields["is_borrowed"] = true;
    if (result.is_ok()) fields["result"] = std::move(*result);
    workload_.history.record_outcome("read", result.status(), std::move(fields));
  }

  Workload& workload_;
  const Snapshot& snapshot_;
  const bool is_borrowed_;
};

Result<Snapshot> acquire_newest_snapshot(Workload& workload) {
  const int64_t start_time = get_nanoseconds();
  Result<Snapshot> snapshot = workload.container.acquire_snapshot();
  workload.record_observation(
      "acquire_snapshot", start_time,
      snapshot.is_ok() ? Result<EpochNumber>(snapshot->get_epoch()) : snapshot.status());
  return snapshot;
}

// A refusal is expected for an epoch that is not committed or no longer retained.
Result<Snapshot> acquire_epoch(Workload& workload, EpochNumber epoch) {
  Result<Snapshot> snapshot = workload.container.acquire_snapshot({.epoch = epoch});
  workload.history.record_outcome("pin", snapshot.status(), {{"epoch", epoch}});
  return snapshot;
}

// Nothing pins the committed `epoch`, so these reads race with its aggregation.
void read_unpinned_epoch(Workload& workload, EpochNumber epoch) {
  const Result<Snapshot> snapshot = workload.container.open_unpinned_snapshot(epoch);
  if (snapshot.is_ok()) return SnapshotReader(workload, *snapshot, true).read_sample();
  workload.history.record_outcome("pin", snapshot.status(), {{"epoch", epoch}});
}

// Returns whether the highest committed epoch has reached `epoch`.
bool wait_for_epoch(Workload& workload, EpochNumber epoch) {
  const int64_t start_time = get_nanoseconds();
  const auto result = workload.container.wait_for_epoch(epoch, std::chrono::milliseconds(200));
  if (result.status().code() == ErrorCode::kTimeout) return false;
  workload.record_observation("wait_for_epoch", start_time, result);
  return result.is_ok();
}

}  // namespace

void run_reader(Workload& workload) {
  while (!workload.is_stopping && !wait_for_epoch(workload, 1)) continue;
  // Only some readers hold a pin for long, so that most epochs can be aggregated.
  const bool holds_old_snapshot = workload.options.index % 8 < 2;
  std::optional<Snapshot> old_snapshot;
  EpochNumber previous_epoch = 0;
  while (!workload.is_stopping) {
    const EpochNumber committed_epoch = workload.observe_committed_epoch();
    // A request by number races with aggregation, and can name an aborted or undecided epoch.
    const EpochNumber nearby_epoch =
        std::max<EpochNumber>(committed_epoch, 6) + 2 - kEpochStep * workload.generate_below(4);
    const Result<Snapshot> snapshot = workload.generate_below(4) == 0
                                          ? acquire_epoch(workload, nearby_epoch)
                                          : acquire_newest_snapshot(workload);
    if (snapshot.is_ok()) {
      SnapshotReader(workload, *snapshot).read_sample();
      // Reader 0 keeps its first snapshot for as long as it lives.
      const bool should_replace = workload.options.index != 0 && workload.generate_below(100) == 0;
      if (holds_old_snapshot && (!old_snapshot || should_replace)) old_snapshot = *snapshot;
    }
    if (old_snapshot) SnapshotReader(workload, *old_snapshot).read_sample();
    if (previous_epoch != 0 && workload.generate_below(4) == 0) {
      read_unpinned_epoch(workload, std::exchange(previous_epoch, committed_epoch));
    }
    if (previous_epoch == 0) previous_epoch = committed_epoch;
    if (workload.generate_below(8) == 0) wait_for_epoch(workload, committed_epoch + 1);
    workload.pause();
  }
  if (old_snapshot) SnapshotReader(workload, *old_snapshot).read_all_objects();
}

void run_audit(Workload& workload) {
  const EpochNumber committed_epoch = workload.observe_committed_epoch();
  std::vector<EpochNumber> retained_epochs;
  for (EpochNumber epoch = committed_epoch; epoch >= kEpochStep; epoch -= kEpochStep) {
    const Result<Snapshot> snapshot = acquire_epoch(workload, epoch);
    if (!snapshot.is_ok()) continue;
    SnapshotReader(workload, *snapshot).read_all_objects();
    retained_epochs.push_back(epoch);
  }
  workload.history.record_event("audit",
                                {{"epoch", committed_epoch}, {"retained_epochs", retained_epochs}});
}

}  // namespace epochstore::fault_harness

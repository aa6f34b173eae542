#pragma once

#include <memory>

#include "archive/layout.h"
#include "archive/task_log.h"
#include "archive/zarr_metadata.h"

namespace epochstore::archive {

// Finds the defects of one array from its elements. Thread-safe.
class ArrayScan {
 public:
  virtual ~ArrayScan() = default;

  virtual void add_elements(std::string_view elements) = 0;
  // Whether further elements cannot change the result.
  virtual bool is_decided() const = 0;
  virtual void add_defects(const std::string& name, DecodingDefects& defects) const = 0;
};

// Returns null if no values can give `object` a defect. `time_attributes` is the result of
// collect_time_attributes().
std::unique_ptr<ArrayScan> create_array_scan(
    const client::PlannedObject& object, const std::map<std::string, Attributes>& time_attributes);

// Reads the archive's files, so `tasks` must have the records of all tasks.
Result<DecodingDefects> find_decoding_defects(const Layout& layout, const client::CopyPlan& plan,
                                              const RecordedTasks& tasks,
                                              const client::WorkShare& share);

}  // namespace epochstore::archive

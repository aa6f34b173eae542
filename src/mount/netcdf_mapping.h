#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "client/copy/copy_plan.h"
#include "mount/netcdf_model.h"
#include "mount/node_tree.h"

namespace epochstore::mount {

// Passes all elements of `array` to `visit_elements`, in row-major order and in several parts.
using ValueReader =
    std::function<Status(const client::PlannedObject& array,
                         const std::function<void(std::string_view)>& visit_elements)>;

// Maps the arrays in `contents` as export_netcdf() does; docs/reference/datasets.md has the rules
// and the differences. It omits what NetCDF cannot express, with a warning. It reads only text,
// times and masked 64-bit integers.
Result<NetcdfModel> map_to_netcdf(const client::CopyPlan& contents, const ValueReader& read_values,
                                  const WarningHandler& warn);

}  // namespace epochstore::mount

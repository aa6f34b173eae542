#pragma once

#include <string>
#include <string_view>

#include "cli/output.h"
#include "epochstore/reader.h"

// How commands show attributes.
namespace epochstore::cli {

// Omits the reserved attributes in which the Python package stores NetCDF layouts.
Result<Attributes> read_user_attributes(const Snapshot& snapshot, std::string_view object_name);

// Returns a record with "name", "dtype" and "value".
Json describe_attribute(const std::string& name, const Attribute& attribute);

// Returns an array of "name=value" strings for a table cell. Long values and lists are truncated.
Json summarize_attributes(const Attributes& attributes);

}  // namespace epochstore::cli

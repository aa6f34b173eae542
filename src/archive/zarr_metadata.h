#pragma once

#include <string>
#include <vector>

#include "client/copy/copy_plan.h"

// Presents a snapshot's arrays to Zarr and xarray by the rules of docs/datasets.md.
namespace epochstore::archive {

struct ZarrMetadata {
  struct Array {
    std::string node_name;
    std::string document;
  };
  std::vector<Array> arrays;
  std::string root_document;  // Includes the arrays' documents, as consolidated metadata.
};

ZarrMetadata make_zarr_metadata(const client::CopyPlan& plan);

// Returns what Zarr shows for the array's unwritten elements: the value of the attribute that marks
// missing values, or else the fill value.
std::string choose_placeholder(const client::PlannedObject& array);

}  // namespace epochstore::archive

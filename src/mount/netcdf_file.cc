#include "mount/netcdf_file.h"

#include <algorithm>
#include <ctime>
#include <numeric>

#include "archive/elements.h"
#include "archive/zarr_metadata.h"
#include "client/copy/work_share.h"
#include "client/library/library_thread.h"
#include "common/error.h"
#include "common/mutex.h"
#include "mount/hdf5_image.h"
#include "mount/netcdf_mapping.h"

namespace epochstore::mount {
namespace {

using client::PlannedObject;

constexpr uint64_t kScanBytes = 16 << 20;

uint64_t count_elements(const Shape& shape) {
  return std::accumulate(shape.begin(), shape.end(), uint64_t{1}, std::multiplies());
}

// Unlike plan_copy(), it does not list the keys of key-value objects, and has no size limit.
Result<client::CopyPlan> read_array_metadata(const Snapshot& snapshot, const WarningHandler& warn) {
  client::CopyPlan contents;
  for (std::optional<std::string> start_key = ""; start_key;) {
    auto page = snapshot.list_objects({.start_key = *start_key, .limit = 65536});
    RETURN_IF_ERROR(page);
    for (ObjectInfo& object : page->entries) {
      if (object.array) {
        contents.objects.push_back({std::move(object)});
      } else if (!archive::is_reserved_attribute(object.name)) {
        warn(fmt::format("omitting the key-value object {:?}", object.name));
      }
    }
    start_key = std::move(page->next_start_key);
  }
  const auto read_attributes = [&](uint32_t /*thread_index*/, uint64_t index) {
    const bool is_container = index == contents.objects.size();
    auto attributes = snapshot.get_attributes(is_container ? "" : contents.objects[index].name);
    RETURN_IF_ERROR(attributes);
    (is_container ? contents.attributes : contents.objects[index].attributes) =
        *std::move(attributes);
    return Status();
  };
  RETURN_IF_ERROR(client::run_tasks({}, contents.objects.size() + 1, read_attributes,
                                    snapshot.get_state().client.get()));
  return contents;
}

// Reads the stored elements of one array by their row-major byte offset. Thread-safe.
class FlatArray {
 public:
  FlatArray(Snapshot snapshot, const PlannedObject& array)
      : snapshot_(std::move(snapshot)),
        name_(array.name),
        placeholder_(archive::choose_placeholder(array)) {}

  Status read_elements(uint64_t offset, std::span<char> output) {
    const auto reader = open_reader();
    RETURN_IF_ERROR(reader);
    const ArraySpec& spec = reader->get_spec();
    std::vector<ArrayRead> reads;
    char* destination = output.data();
    for (const Hyperslab& box : split_element_range(spec.shape, offset / spec.element_bytes,
                                                    output.size() / spec.element_bytes)) {
      const size_t byte_count = count_elements(box.count) * spec.element_bytes;
      reads.push_back({*reader, box, {destination, byte_count}});
      destination += byte_count;
    }
    return client::add_object_name(snapshot_.read_many(reads), name_);
  }

 private:
  // On first use, since a tool reads few of a container's arrays.
  Result<ArrayReader> open_reader() {
    const MutexLock lock(mutex_);
    if (reader_) return *reader_;
    auto reader = snapshot_.open_array(name_);
    if (reader.is_ok()) reader = reader->override_fill_value(placeholder_);
    if (reader.is_ok()) reader_ = *reader;
    return reader;
  }

  const Snapshot snapshot_;
  const std::string name_;
  const std::string placeholder_;
  Mutex mutex_;
  std::optional<ArrayReader> reader_ ABSL_GUARDED_BY(mutex_);
};

Status scan_array(const Snapshot& snapshot, const PlannedObject& array,
                  const std::function<void(std::string_view)>& visit_elements) {
  const uint64_t element_bytes = array.array.value().element_bytes;
  const uint64_t size = count_elements(array.array.value().shape) * element_bytes;
  FlatArray flat_array(snapshot, array);
  std::string elements;
  for (uint64_t offset = 0; offset < size; offset += elements.size()) {
    elements.resize(std::min(size - offset, kScanBytes - kScanBytes % element_bytes));
    RETURN_IF_ERROR(flat_array.read_elements(offset, elements));
    visit_elements(elements);
  }
  return {};
}

ByteSource create_variable_source(const Snapshot& snapshot, const PlannedObject& array,
                                  const NetcdfVariable& variable, uint64_t size) {
  const bool is_widened = array.array.value().data_type == DataType::kFloat16;
  const auto fetch_range = [flat_array = std::make_shared<FlatArray>(snapshot, array), is_widened,
                            read_error = variable.read_error](uint64_t offset,
                                                              std::span<char> output) {
    RETURN_IF_ERROR(read_error);
    if (!is_widened) return flat_array->read_elements(offset, output);
    std::string elements(output.size() / 2, '\0');
    RETURN_IF_ERROR(flat_array->read_elements(offset / 2, elements));
    std::ranges::copy(archive::widen_float16(elements), output.begin());
    return Status();
  };
  return {size, is_widened ? sizeof(float) : array.array.value().element_bytes, fetch_range};
}

}  // namespace

std::vector<Hyperslab> split_element_range(const Shape& shape, uint64_t start, uint64_t count) {
  std::vector<Hyperslab> boxes;
  while (count > 0) {
    Hyperslab& box = boxes.emplace_back(Hyperslab{Shape(shape.size()), Shape(shape.size(), 1)});
    uint64_t stride = 1;
    for (size_t axis = shape.size(); axis-- > 0; stride *= shape[axis]) {
      box.start[axis] = start / stride % shape[axis];
      // An axis can extend only if the box spans all later ones.
      if (count_elements(box.count) == stride) {
        box.count[axis] = std::clamp<uint64_t>(count / stride, 1, shape[axis] - box.start[axis]);
      }
    }
    start += count_elements(box.count);
    count -= count_elements(box.count);
  }
  return boxes;
}

Status add_netcdf_file(const Snapshot& snapshot, NodeTree& tree, uint64_t directory_inode,
                       const WarningHandler& warn) {
  const auto contents = read_array_metadata(snapshot, warn);
  RETURN_IF_ERROR(contents);
  if (contents->objects.empty() && contents->attributes.empty()) return {};
  const auto model = map_to_netcdf(*contents, std::bind_front(scan_array, snapshot), warn);
  RETURN_IF_ERROR(model);
  auto image = create_hdf5_image(*model);
  RETURN_IF_ERROR(image);
  Node node{.name = "arrays.nc",
            .mode = S_IFREG | 0444,
            .size = image->size,
            .modification_time = {std::time(nullptr)},
            .header = std::move(image->header)};
  for (const Hdf5Image::Hole& hole : image->holes) {
    const NetcdfVariable& variable = model->variables[hole.variable_index];
    const auto array =
        std::ranges::lower_bound(contents->objects, variable.path, {}, &PlannedObject::name);
    node.extents.push_back(
        {hole.offset, create_variable_source(snapshot, *array, variable, hole.size)});
  }
  tree.add_node(directory_inode, std::move(node));
  return {};
}

}  // namespace epochstore::mount

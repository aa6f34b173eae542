#include <unistd.h>

#include <cerrno>

#include "cli/data_access.h"
#include "cli/npy.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "cli/slabs.h"

namespace epochstore::cli {
namespace {

struct GetArguments {
  SnapshotSelector selector;
  std::string object;
  std::optional<std::string> key;
  std::string output_path = "-";
  Shape start;
  Shape count;
};

bool writes_to_terminal(const GetArguments& arguments) {
  return arguments.output_path == "-" && ::isatty(STDOUT_FILENO) != 0;
}

Status get_value(const Snapshot& snapshot, const GetArguments& arguments, const std::string& key) {
  const auto reader = snapshot.open_key_value(arguments.object);
  RETURN_IF_ERROR(reader);
  auto value = reader->get(key);
  RETURN_IF_ERROR(value);
  if (writes_to_terminal(arguments)) *value = escape_text(*value) + '\n';
  return write_output(arguments.output_path, [&](std::ostream& output) {
    output << *value;
    return Status();
  });
}

Status copy_array(const ArrayReader& reader, const Hyperslab& box, std::ostream& output) {
  const ArraySpec& spec = reader.get_spec();
  output << encode_npy_header({spec.data_type, spec.element_bytes, box.count});
  ProgressBar progress("reading");
  std::string buffer;
  double copied_bytes = 0;
  const auto copy_slab = [&](const Hyperslab& slab, uint64_t element_count) -> Status {
    RETURN_IF_ERROR(check_interrupt());
    buffer.resize(element_count * spec.element_bytes);
    RETURN_IF_ERROR(reader.read(slab, {buffer.data(), buffer.size()}));
    if (!(output << buffer)) return make_system_error(errno, "write the array");
    copied_bytes += static_cast<double>(buffer.size());
    progress.show_progress(copied_bytes, get_byte_count(box.count, spec.element_bytes),
                           format_bytes(copied_bytes));
    return {};
  };
  return visit_slabs(box, kSlabBytes / spec.element_bytes, copy_slab);
}

Status get_array(const Snapshot& snapshot, const GetArguments& arguments) {
  const auto reader = snapshot.open_array(arguments.object);
  RETURN_IF_ERROR(reader);
  const auto box = resolve_box(reader->get_spec().shape, arguments.start, arguments.count);
  RETURN_IF_ERROR(box);
  if (writes_to_terminal(arguments)) {
    return {ErrorCode::kInvalidArgument, "an array is written as .npy: give --output FILE"};
  }
  return write_output(arguments.output_path,
                      [&](std::ostream& output) { return copy_array(*reader, *box, output); });
}

Status run_get(Session& session, const GetArguments& arguments) {
  return read_snapshot(session, arguments.selector, [&](const Snapshot& snapshot) {
    return arguments.key ? get_value(snapshot, arguments, *arguments.key)
                         : get_array(snapshot, arguments);
  });
}

}  // namespace

void add_get_command(CommandTable& table) {
  auto [parser, arguments] = table.add_command(table.get_root(), "get",
                                               "Read a key's value, or an array as .npy", run_get);
  add_snapshot_selector(parser, arguments.selector);
  parser.add_option("object", arguments.object, "Object name")->required();
  parser.add_option("-o,--output", arguments.output_path, "Default: standard output");
  add_index_option(parser, "--start", arguments.start, "First index per dimension, as 0,10,20");
  add_index_option(parser, "--count", arguments.count, "Element count per dimension");
  parser.add_option("key", arguments.key, "For a key-value object")->excludes("--start", "--count");
}

}  // namespace epochstore::cli

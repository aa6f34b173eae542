#include <cerrno>
#include <fstream>
#include <iostream>

#include "cli/data_access.h"
#include "cli/npy.h"
#include "cli/output.h"
#include "cli/slabs.h"
#include "common/file.h"
#include "protocol/data/catalog.h"

namespace epochstore::cli {
namespace {

struct PutArguments {
  std::string container;
  std::string object;
  std::optional<std::string> key;
  std::optional<std::string> value;
  std::string input_path = "-";
  std::optional<uint64_t> epoch;
  Shape start;
  bool replaces_object = false;
};

// An epoch above an open one would close the numbers that a running job uses next.
Result<uint64_t> choose_epoch(Session& session, const PutArguments& arguments) {
  if (arguments.epoch) return *arguments.epoch;
  const auto container = session.get_container(arguments.container);
  RETURN_IF_ERROR(container);
  if (container->open_epochs().empty()) return container->next_epoch();
  return make_error(ErrorCode::kConflict,
                    "another writer has epoch {} open: wait for it, or give --epoch",
                    container->open_epochs(0));
}

Status write_epoch(Session& session, const PutArguments& arguments,
                   const std::function<Status(Epoch&)>& write) {
  const auto number = choose_epoch(session, arguments);
  RETURN_IF_ERROR(number);
  const auto container = open_container(session, arguments.container);
  RETURN_IF_ERROR(container);
  auto epoch = container->open_epoch(
      *number, {.run_id = fmt::format("put-{:016x}", session.generate_token()),
                .yields_to_active_run = !arguments.epoch,
                .overwrite = true});
  if (epoch.status().code() == ErrorCode::kConflict && !arguments.epoch) {
    return make_error(ErrorCode::kConflict, "{}: wait until it ends, or give --epoch",
                      epoch.status().message());
  }
  RETURN_IF_ERROR(epoch);
  Status status = arguments.replaces_object ? epoch->delete_object(arguments.object) : Status();
  if (status.is_ok()) status = write(*epoch);
  const CleanupScope cleanup;
  if (status.is_ok()) status = check_interrupt();
  if (!status.is_ok()) {
    std::ignore = epoch->abort(status.message());
    return status;
  }
  const auto commit = epoch->commit();
  RETURN_IF_ERROR(commit);
  print_result({{"epoch", commit->epoch}, {"min_copy_count", commit->min_copy_count}},
               session.use_json(), fmt::format("committed epoch {}", commit->epoch));
  return {};
}

// Opening such a path would read a regular file from its start, whatever was consumed before.
bool is_standard_input(const std::string& path) {
  return path == "/dev/stdin" || path == "/dev/fd/0" || path == "/proc/self/fd/0";
}

Result<std::string> read_value(const PutArguments& arguments) {
  if (arguments.value) return *arguments.value;
  if (arguments.input_path == "-") return read_all(STDIN_FILENO, kMaxValueBytes, "standard input");
  return read_whole_file(arguments.input_path, kMaxValueBytes);
}

Status put_value(Session& session, const PutArguments& arguments, const std::string& key) {
  const auto value = read_value(arguments);
  RETURN_IF_ERROR(value);
  return write_epoch(session, arguments, [&](Epoch& epoch) -> Status {
    auto writer = epoch.require_key_value(arguments.object);
    RETURN_IF_ERROR(writer);
    return writer->put(key, *value);
  });
}

Hyperslab reverse_dimensions(Hyperslab box) {
  std::ranges::reverse(box.start);
  std::ranges::reverse(box.count);
  return box;
}

std::vector<int64_t> get_column_major_strides(const Shape& shape, uint64_t stride) {
  std::vector<int64_t> strides;
  for (const uint64_t length : shape) {
    strides.push_back(static_cast<int64_t>(std::exchange(stride, stride * length)));
  }
  return strides;
}

Status copy_array(std::istream& input, const NpyHeader& header, const Hyperslab& box,
                  ArrayWriter& writer) {
  ProgressBar progress("writing");
  const double total_bytes = get_byte_count(header.shape, header.element_bytes);
  double copied_bytes = 0;
  std::string buffer;
  const auto copy_slab = [&](Hyperslab slab, uint64_t element_count) -> Status {
    buffer.resize(element_count * header.element_bytes);
    input.read(buffer.data(), static_cast<std::streamsize>(buffer.size()));
    RETURN_IF_ERROR(check_interrupt());
    copied_bytes += static_cast<double>(input.gcount());
    if (!input) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the .npy data ends after {:.0f} of {:.0f} bytes", copied_bytes,
                        total_bytes);
    }
    MemoryView source{buffer.data(), buffer.size()};
    if (header.is_fortran_order) {
      slab = reverse_dimensions(slab);
      source.strides = get_column_major_strides(slab.count, header.element_bytes);
    }
    progress.show_progress(copied_bytes, total_bytes, format_bytes(copied_bytes));
    return writer.write(slab, source);
  };
  RETURN_IF_ERROR(visit_slabs(header.is_fortran_order ? reverse_dimensions(box) : box,
                              kSlabBytes / header.element_bytes, copy_slab));
  if (input.peek() == std::istream::traits_type::eof()) return {};
  return {ErrorCode::kInvalidArgument, "the input has more bytes than its .npy header declares"};
}

Result<ArrayWriter> open_target_array(Epoch& epoch, const PutArguments& arguments,
                                      const NpyHeader& header) {
  const ArraySpec input_spec{
      .data_type = header.data_type, .shape = header.shape, .element_bytes = header.element_bytes};
  if (arguments.start.empty()) return epoch.require_array(arguments.object, input_spec);
  auto writer = epoch.open_array(arguments.object);
  RETURN_IF_ERROR(writer);
  const ArraySpec& spec = writer->get_spec();
  if (spec.data_type == header.data_type && spec.element_bytes == header.element_bytes) {
    return writer;
  }
  return make_error(ErrorCode::kConflict, "the input is {}, but {:?} is {}",
                    describe_object_spec(input_spec), arguments.object, describe_object_spec(spec));
}

Status put_array(Session& session, const PutArguments& arguments) {
  std::ifstream file;
  if (arguments.input_path != "-") file.open(arguments.input_path, std::ios::binary);
  std::istream& input = arguments.input_path == "-" ? std::cin : file;
  if (!input) return make_system_error(errno, "open " + arguments.input_path);
  const auto header = read_npy_header(input);
  RETURN_IF_ERROR(header);
  return write_epoch(session, arguments, [&](Epoch& epoch) -> Status {
    auto writer = open_target_array(epoch, arguments, *header);
    RETURN_IF_ERROR(writer);
    const Shape& shape = writer->get_spec().shape;
    if (shape.size() != header->shape.size()) {
      return make_error(ErrorCode::kInvalidArgument, "the input has {} dimensions: expected {}",
                        header->shape.size(), shape.size());
    }
    const auto box = resolve_box(shape, arguments.start, header->shape);
    RETURN_IF_ERROR(box);
    return copy_array(input, *header, *box, *writer);
  });
}

Status run_put(Session& session, const PutArguments& arguments) {
  RETURN_IF_ERROR(validate_name("object name", arguments.object));
  return arguments.key ? put_value(session, arguments, *arguments.key)
                       : put_array(session, arguments);
}

}  // namespace

void add_put_command(CommandTable& table) {
  auto [parser, arguments] = table.add_json_command(
      table.get_root(), "put", "Commit a key's value, or a .npy array, as a new epoch", run_put);
  parser.add_option("container", arguments.container, "Container name")->required();
  parser.add_option("object", arguments.object, "Object name")->required();
  add_index_option(parser, "--start", arguments.start, "Write into an existing array, as 0,10,20");
  parser.add_option("key", arguments.key, "For a key-value object")->excludes("--start");
  parser.add_option("-i,--input", arguments.input_path, "Default: standard input")
      ->transform([](const std::string& path) { return is_standard_input(path) ? "-" : path; });
  parser.add_option("value", arguments.value, "Default: the input's bytes")->excludes("--input");
  add_number(parser, "--epoch", arguments.epoch, "Default: the next unused number", 1, kMaxEpoch);
  parser.add_flag("--replace", arguments.replaces_object, "Delete the object first")
      ->excludes("--start");
}

}  // namespace epochstore::cli

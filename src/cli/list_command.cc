#include <iostream>

#include "cli/attribute_output.h"
#include "cli/data_access.h"
#include "cli/output.h"
#include "protocol/data/catalog.h"

namespace epochstore::cli {
namespace {

struct ListArguments {
  SnapshotSelector selector;
  std::optional<std::string> object;
  std::string prefix;
  uint64_t limit = UINT64_MAX;
  bool lists_attributes = false;
};

Json describe_object(const ObjectInfo& object) {
  Json record{{"name", object.name}, {"kind", object.array ? "array" : "key_value"}};
  if (!object.array) return record;
  record["dtype"] = get_data_type_name(object.array->data_type);
  record["shape"] = object.array->shape;
  record["chunk_shape"] = object.array->chunk_shape;
  record["dimension_names"] = object.array->dimension_names;
  return record;
}

template <typename ListPage, typename DescribeEntry>
Status print_pages(const ListArguments& arguments, ListPrinter printer, ListPage list_page,
                   DescribeEntry describe_entry) {
  ListOptions options{.prefix = arguments.prefix};
  for (uint64_t remaining_count = arguments.limit; remaining_count != 0 && std::cout;) {
    RETURN_IF_ERROR(check_interrupt());
    options.limit = static_cast<uint32_t>(std::min<uint64_t>(options.limit, remaining_count));
    const auto page = list_page(options);
    RETURN_IF_ERROR(page);
    for (const auto& entry : page->entries) {
      Result<Json> record = describe_entry(entry);
      RETURN_IF_ERROR(record);
      printer.add_record(*std::move(record));
    }
    if (!page->next_start_key) break;
    remaining_count -= page->entries.size();
    options.start_key = *page->next_start_key;
  }
  printer.finish_list();
  return {};
}

Status print_objects(const Snapshot& snapshot, const ListArguments& arguments, bool use_json) {
  return print_pages(
      arguments, {{"name", "kind", "dtype", "shape", "dimension_names", "attributes"}, use_json},
      [&](const ListOptions& options) { return snapshot.list_objects(options); },
      [&](const ObjectInfo& object) -> Result<Json> {
        const Result<Attributes> attributes = read_user_attributes(snapshot, object.name);
        Json record = describe_object(object);
        // An object that was written again after a loss is readable without its attributes.
        if (attributes.status().code() == ErrorCode::kDataLost) {
          record.update(use_json ? Json{{"attributes_lost", true}}
                                 : Json{{"attributes", "(lost)"}});
          return record;
        }
        RETURN_IF_ERROR(attributes);
        if (use_json) {
          for (const auto& [name, value] : *attributes) {
            record["attributes"].push_back(describe_attribute(name, value));
          }
        } else {
          record["attributes"] = summarize_attributes(*attributes);
        }
        return record;
      });
}

Status print_attributes(const Snapshot& snapshot, const ListArguments& arguments, bool use_json) {
  const auto attributes = read_user_attributes(snapshot, arguments.object.value_or(""));
  RETURN_IF_ERROR(attributes);
  ListPrinter printer({"name", "dtype", "value"}, use_json);
  uint64_t printed_count = 0;
  for (const auto& [name, value] : *attributes) {
    if (name.starts_with(arguments.prefix) && printed_count++ < arguments.limit) {
      printer.add_record(describe_attribute(name, value));
    }
  }
  printer.finish_list();
  return {};
}

Status run_list(Session& session, const ListArguments& arguments) {
  const bool use_json = session.use_json();
  return read_snapshot(session, arguments.selector, [&](const Snapshot& snapshot) -> Status {
    if (arguments.lists_attributes) return print_attributes(snapshot, arguments, use_json);
    if (!arguments.object) return print_objects(snapshot, arguments, use_json);
    const auto reader = snapshot.open_key_value(*arguments.object);
    const bool is_array = reader.status().code() == ErrorCode::kConflict;
    if (is_array) return print_attributes(snapshot, arguments, use_json);
    RETURN_IF_ERROR(reader);
    return print_pages(
        arguments, {{"key"}, use_json},
        [&](const ListOptions& options) { return reader->list_keys(options); },
        [](const KeyValuePair& pair) { return Json{{"key", pair.key}}; });
  });
}

}  // namespace

void add_list_command(CommandTable& table) {
  auto [parser, arguments] = table.add_json_command(
      table.get_root(), "ls", "List a container's objects, an object's keys, or attributes",
      run_list);
  add_snapshot_selector(parser, arguments.selector);
  parser.add_option("object", arguments.object,
                    "A key-value object for its keys, or an array for its attributes");
  parser.add_flag("--attributes", arguments.lists_attributes,
                  "List the attributes of the object, or of the container");
  parser.add_option("--prefix", arguments.prefix, "List only names or keys with this prefix");
  add_number(parser, "--limit", arguments.limit, "List at most this many", 1, UINT64_MAX);
}

}  // namespace epochstore::cli

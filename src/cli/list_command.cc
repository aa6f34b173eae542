#include <iostream>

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
};

Json describe_entry(const KeyValuePair& pair) { return {{"key", pair.key}}; }

Json describe_entry(const ObjectInfo& object) {
  Json record{{"name", object.name}, {"kind", object.array ? "array" : "key_value"}};
  if (!object.array) return record;
  record["dtype"] = get_data_type_name(object.array->data_type);
  record["shape"] = object.array->shape;
  record["chunk_shape"] = object.array->chunk_shape;
  record["dimension_names"] = object.array->dimension_names;
  return record;
}

template <typename ListPage>
Status print_pages(const ListArguments& arguments, ListPrinter printer, ListPage list_page) {
  ListOptions options{.prefix = arguments.prefix};
  for (uint64_t remaining_count = arguments.limit; remaining_count != 0 && std::cout;) {
    RETURN_IF_ERROR(check_interrupt());
    options.limit = static_cast<uint32_t>(std::min<uint64_t>(options.limit, remaining_count));
    const auto page = list_page(options);
    RETURN_IF_ERROR(page);
    for (const auto& entry : page->entries) printer.add_record(describe_entry(entry));
    if (!page->next_start_key) break;
    remaining_count -= page->entries.size();
    options.start_key = *page->next_start_key;
  }
  printer.finish_list();
  return {};
}

Status run_list(Session& session, const ListArguments& arguments) {
  return read_snapshot(session, arguments.selector, [&](const Snapshot& snapshot) -> Status {
    if (!arguments.object) {
      return print_pages(
          arguments, {{"name", "kind", "dtype", "shape", "dimension_names"}, session.use_json()},
          [&](const ListOptions& options) { return snapshot.list_objects(options); });
    }
    const auto reader = snapshot.open_key_value(*arguments.object);
    RETURN_IF_ERROR(reader);
    return print_pages(arguments, {{"key"}, session.use_json()},
                       [&](const ListOptions& options) { return reader->list_keys(options); });
  });
}

}  // namespace

void add_list_command(CommandTable& table) {
  auto [parser, arguments] = table.add_json_command(
      table.get_root(), "ls", "List a container's objects, or an object's keys", run_list);
  add_snapshot_selector(parser, arguments.selector);
  parser.add_option("object", arguments.object, "A key-value object");
  parser.add_option("--prefix", arguments.prefix, "List only names or keys with this prefix");
  add_number(parser, "--limit", arguments.limit, "List at most this many", 1, UINT64_MAX);
}

}  // namespace epochstore::cli

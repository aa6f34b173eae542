#include "cli/layout_options.h"

#include "protocol/group_layout.h"

namespace epochstore::cli {

void add_layout_options(CLI::App& parser, ContainerOptions& options,
                        const std::string& group_count_description) {
  parser.add_option("--code", options.code,
                    "Erasure code, such as 8+2 (default: 1+2, which is three full copies)");
  add_number(parser, "--group-count", options.group_count, group_count_description, 1,
             kMaxGroupCount);
}

Json describe_layout(const wire::GroupLayout& layout) {
  return {{"code", format_code(layout.data_count())},
          {"first_group", layout.first_group()},
          {"group_count", layout.group_count()}};
}

}  // namespace epochstore::cli

#pragma once

#include <string>

#include "cli/command.h"
#include "cli/output.h"
#include "epochstore/types.h"
#include "protocol/schema/common.pb.h"

namespace epochstore::cli {

// Adds --code and --group-count, which set those fields of `options`.
void add_layout_options(CLI::App& parser, ContainerOptions& options,
                        const std::string& group_count_description =
                            "Use only this many groups, for cheaper commits (default: all)");

Json describe_layout(const wire::GroupLayout& layout);

}  // namespace epochstore::cli

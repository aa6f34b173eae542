#pragma once

#include "cli/command.h"

namespace epochstore::cli {

// put-files and get-files.
void add_file_commands(CommandTable& table);

}  // namespace epochstore::cli

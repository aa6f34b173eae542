#pragma once

#include "cli/command.h"

namespace epochstore::cli {

// Adds export, import, put-files, get-files and launch, and rollback to the group `container`.
void add_archive_commands(CommandTable& table);

}  // namespace epochstore::cli

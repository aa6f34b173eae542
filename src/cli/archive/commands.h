#pragma once

#include "cli/command.h"

namespace epochstore::cli {

// Adds export, import, put-files and get-files, and extends the group `container` by rollback.
void add_archive_commands(CommandTable& table);

}  // namespace epochstore::cli

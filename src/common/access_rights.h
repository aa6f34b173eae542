#pragma once

#include <sys/types.h>

// The Python extension compiles this file too, so it depends on no library.
namespace epochstore {

// Gives the file `descriptor`, which is to replace `path`, that file's owner, group, access control
// list and mode, limited to `max_mode`. If the group or the list cannot be kept, other users get
// only the access that both the group and the rest had. Returns false with errno set.
bool copy_access_rights(const char* path, int descriptor, mode_t max_mode = 0777);

}  // namespace epochstore

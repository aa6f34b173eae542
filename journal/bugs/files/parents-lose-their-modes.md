# Selecting single files dropped the modes of their directories

Status: fixed

Found by the model tester of the clients and by that of the tools. A directory of mode 0700 was restored as 0755 if a name or pattern selected only its files,
in `put-files`, `get-files` or `restore_files`.

**Cause.** `put-files --include` stored no entry for such a parent, and no restore read one.

**Fix.** Both now do. A new directory gets its stored mode. An existing one only loses access, unless `get-files` selects the directory itself. If the trees of
several ranks differ in a path's mode, other users get the access that all of them grant.

**Cost.** One more lookup for a restore of paths in subdirectories.

**Test.** `test_parents_of_selected_files_keep_their_modes` in `tests/system/test_access_rights.py`.

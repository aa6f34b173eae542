# `get-files` failed below a directory that cannot be listed

Status: fixed

Found by the model tester of the tools. A restore into a new directory below one of mode 1733 ended with `Permission denied`.

**Cause.** The search for abandoned files treated a failed listing as an error.

**Fix.** The search is skipped then.

**Test.** `test_new_directory_in_a_parent_that_cannot_be_listed` in `tests/system/test_interrupted_downloads.py`.

# A moved file with another hard link aborted every checkpoint

Status: fixed

A lead of the model tester of the clients and connectors.

**Symptom.** The model rewrote the other link after `add_files` had returned, and the upload found the file changed.

**Cause.** `move` assumes that a rename takes the file from the program.

**Fix.** If a file has another link, the call uploads its files before it returns, and so blocks as long as `copy`. Copying them into the staging directory would need their space twice.

**Test.** `test_moved_file_is_stored_although_its_other_link_is_rewritten` in `bindings/tests/test_file_checkpoints.py`.

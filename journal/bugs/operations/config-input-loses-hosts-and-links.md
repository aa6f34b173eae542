# A host list drops hosts after a comment, and `node add` replaces a linked config

Status: fixed

- **Status: fixed.**
- **Found by** reading.
- **Symptom.** With CR line endings, the hosts after a comment line were dropped silently. `node add` replaced a symbolic link to
  `cluster.toml` by a file, so the target stayed outdated.
- **Cause.** The check for CR skipped lines that begin with a comment. The config was renamed over the link.
- **Fix.** The check covers those lines, and the link's target is replaced.
- **Cost.** None.
- **Test.** `HostListTest.ErrorsNameTheLine`, and `test_add_keeps_a_linked_config_and_an_absolute_data_directory` in
  `tests/cli/test_hosts.py`.

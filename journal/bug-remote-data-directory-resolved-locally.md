# Another host's `--data-directory` is resolved through this host's symbolic links

Status: open

Found by the model tester `operator`.

## How it shows

On the operator's host, `mnt/nvme0` is a symbolic link to `mnt/serial-X`. Run `node add` or `coordinator replace` with another
host's `--address` and the absolute path of `mnt/nvme0/epochstore/NODE` as `--data-directory`. Both succeed, and the config has
`mnt/serial-X/epochstore/NODE`. From reading, `node format` on the other host then creates that path outside the intended drive;
only its `mount_point` column shows this.

## Cause

src/cli/membership_commands.cc:102 and src/cli/replace_coordinator_command.cc:47 call `get_absolute_path`, which canonicalizes the
parent directory, whichever host the node belongs to.

From reading, `format_path` (src/config/config.cc) makes an absolute path below the config's directory relative, so it changes
when the config is installed elsewhere.

## Test

`test_data_directory_of_another_host_ignores_local_symbolic_links` in `bindings/tests/test_known_issues_operator.py`
is expected to fail.

# `mount -- COMMAND` changed arguments in brackets

Status: fixed

Found by the model tester of the connectors. `[10,20]` reached the command as `10` and `20`, and `[]` disappeared.

The model tester of the tools then found that `credential issue '[ocean]'` granted access to `ocean`.

**Cause.** CLI11 parses such an argument of any list option as a list.

**Fix.** The escape that already protected `++` now covers every argument that ends with a bracket, for all commands.

**Test.** `test_command_gets_its_arguments_unchanged` in `tests/system/test_mount.py`.

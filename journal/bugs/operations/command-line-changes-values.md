# `put` stored standard input for the value `++`, and `ls` printed different attributes alike

Status: fixed

Found by the model tester `connectors`.

| Symptom | Cause | Fix |
|---|---|---|
| `put CONTAINER OBJECT KEY ++` committed standard input. | CLI11 takes `++` for the end of a subcommand, and has no switch for that. | The argument is escaped before parsing, and every option of every command unescapes it. |
| `ls` showed `b"\xb0C"` and `b"sEM="` both as `sEM=`. | It shared the Zarr export's unmarked fallback to base64. | Byte strings go through the usual escaping, with `value_hex`. Lists of strings get that field too. |

**Cost.** A script that decoded the undocumented base64 must read `value_hex`.

**Tests.** `test_arguments_that_are_special_to_the_parser_are_stored_as_given` in `tests/cli/test_data.py`, and
`test_bytes_that_are_not_utf8_are_escaped` in `tests/system/test_list_attributes.py`.

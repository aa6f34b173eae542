# A drive mounted at `data/NODE` beside the config escapes the check for unmounted drives

Status: fixed

- **Status: fixed.**
- **Found by** reading.
- **Symptom.** The node started empty, and wrote to the file system below.
- **Cause.** That path needs no `node format`, so that a local cluster starts in one step.
- **Fix.** A node, and `node format`, create `NODE.drive` beside the config if the path is on another device. With that marker, or
  if the node cannot write there, an unformatted directory on the config's device is refused.
- **Cost.** None.
- **Test.** `test_node_refuses_the_empty_mount_point_of_its_default_data_directory` in `tests/system/test_operator_commands.py`.

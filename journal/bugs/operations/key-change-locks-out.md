# A key change locks out servers, or fails a running job

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `guards`.
- **Symptom.** During an election, `key retire` succeeded although servers that the operator's config did not list lacked the new
  key. A job's call failed with `permission_denied` if its key file was being copied when the nodes dropped the old key.
- **Cause.** Without a leader, the survey silently used the config's servers. A client ignored a failed read of its file, and took
  the refusal as final.
- **Fix.** The survey waits 10 s for a leader. Without one, `key retire`, `key status --check` and the credential commands fail. A
  handshake that fails while the file is unreadable counts as `unavailable` for 10 s, and is repeated.
- **Cost.** Without a leader, `key` commands take 10 s longer.
- **Test.** `test_check_fails_if_no_leader_names_the_servers` in `tests/cli/test_keys.py`, and
  `TcpNetworkTest.RefusalIsNotFinalWhileTheKeyFileIsBeingCopied`.

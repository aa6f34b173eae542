# An ended client counted as connected, and aborted its run's next epoch

Status: fixed

- **Found by** the model tester of the fixes, before their release.
- **Symptom.** A job connected anew for each epoch, and one rank was late. The epoch aborted after `writer_timeout` if that rank had forked a child that
  still ran, or if its agent had been replaced.
- **Cause.** The [fix for paused ranks](restarted-majority-hides-paused-rank.md) takes an open connection for a live client. A forked child kept a duplicate of the
  socket, and an agent reported the disconnection only of a client whose join it had relayed.
- **Fix.** A forked child gets `/dev/null` in place of the library's TCP sockets, which also covers a parent that is killed. An agent reports every client.
- **Test.** `test_rank_that_has_exited_does_not_count_as_connected`.

# During a server outage, a reader of the mount survived SIGKILL for a minute

Status: fixed

Found by a model tester before the release: with paused servers, `ncdump` exited 59 s after SIGKILL.

**Cause.** Once the mount has received a request, the kernel waits for the reply even after a fatal signal. It only sends an interrupt, which the mount ignored.

**Fix.** One thread receives requests, and passes reads to a pool. It answers `EINTR` to an interrupted read that has taken a second.
Answering at once was rejected: the kernel also sends an interrupt for a handled signal, and `fread()` does not retry.

**Test.** `test_reader_that_waits_for_the_servers_can_be_killed` in `tests/system/test_mount.py`.

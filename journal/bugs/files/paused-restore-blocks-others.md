# A paused process blocked `restore_files` on its host for ever

Status: fixed

Found by the model tester of the clients. A new launch was still waiting after 75 s, and as the owner it refused further launches.

**Cause.** It polled the paused process's fetch lock without a limit.

**Fix.** Launches share no locks. Other holders write heartbeats from the library's thread, and after 5 s without one the waiting processes change to another
set of locks. A plain timeout was rejected: every rank of a host would then fetch a large file.

**Test.** `test_restart_ignores_a_paused_launch` and `test_restore_gives_up_the_lock_of_a_paused_reader` in `bindings/tests/test_file_leftovers.py`.

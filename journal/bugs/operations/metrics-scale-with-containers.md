# With thousands of containers, a scrape of the metrics timed out

Status: fixed

- **Found by** the model tester of the guards.
- **Symptom.** `epochstore metrics` took about 20 s with 4,096 containers on a loaded machine, which is the shipped `scrape_timeout`.
- **Cause.** It made three calls to the leader per container, one at a time. `snapshot list`, `snapshot prune` and `credential issue` made one.
- **Fix.** One request returns the open epochs, pins and usage of 64 containers. `credential issue` looks many names up in one listing.
- **Limit.** The separate calls remain for a container with an unpublished commit or over 1 MiB of pins, and with a leader of 0.9.0.
- **Test.** `test_commands_do_not_call_the_leader_per_container`.

# Each commit cost the leader retained epochs times servers

Status: fixed

- **Found by** the model tester of the limits.
- **Symptom:** with 4,200 retained epochs on 400 servers, a commit of one key took 136 ms of the leader's CPU time, against 4 ms with two.
- **Cause:** every report listed all retained epochs, also those without bytes on that server, and the space forecast searched for each. Every directive listed them too,
  with their commit times for the 12 witnesses. Each change of the container also visited a server mask per retained epoch.
- **Fix:** reports and directives have [only the changes](../../design/sending-only-changes.md), and only the last 256 epochs have a mask.
- **Tests:** `LargeStateTest.DirectivesOfACommitDoNotGrowWithTheRetainedEpochs` and `.ServersFollowEveryChangeOfALargeRetainedSet`.

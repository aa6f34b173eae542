# A server whose addition a majority restart had lost could not return

Status: fixed

- **Found by** the model tester of the core.
- **Symptom:** `node add` had succeeded while most witnesses were cut off. After a majority restart with an old disk, the server logged "server 12 does not exist" for good.
  By reading, each later `node add` would have failed too, since the config's next id was ahead of the map's.
- **Cause:** the command must work without a record quorum, and nothing repeated its lost entry.
- **Fix:** a server that rejoins with the next free id is added again. `node add` first adds the servers that only the config has, and waits for the witnesses that are up.
- **Tests:** `LostMapTest.ServerWhoseAdditionIsLostRejoins`; `test_add_first_registers_a_server_that_only_the_config_has`.

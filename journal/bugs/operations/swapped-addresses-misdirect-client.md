# A client kept its connection to the wrong server after an address swap

Status: fixed

- **Found by** the model tester `operators`.
- **Symptom:** after servers had swapped addresses, in the config or in DNS, every read of a running client timed out in a healthy cluster.
  After two coordinators had swapped their IP addresses, there was no leader until the third was restarted.
- **Cause:** the client connected with an outdated map or DNS entry. Nothing named the expected server, and a connection that answers is
  never reopened. The links between servers, and between coordinators, had the same gap.
- **Fix:** the first message of each such connection has a `target_index`, and any other node closes the connection. That includes a
  client's probes, so the server counts as down until its address is current.
- **Rejected:** the field in every request. It is redundant there, and the changed frame sizes took the simulated
  `GigabitRoundTrip10ms_2048KiB` from 89% to 83% of its links.
- **Cost:** a few bytes per connection, in wire version 6.
- **Tests:** `PeerLinksTest.ConnectionToAnotherCoordinatorIsClosed`, and `test_reader_follows_servers_that_swapped_addresses` in `tests/system/test_server_outages.py`.

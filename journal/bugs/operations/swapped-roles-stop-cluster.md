# A server accepted a connection that was meant for a coordinator

Status: fixed

- **Found by** the model tester `peers`.
- **Symptom:** after coordinators and servers with equal ids and ports had swapped IP addresses, there was no leader. Clients got a
  server's error in response to coordinator requests.
- **Cause:** `target_index` had no role, and clients, servers and gateways sent none to coordinators.
- **Fix:** coordinators have their own range of `target_index`. Those three senders ask for any coordinator, since each one redirects or
  relays, and a client's config may list them in another order.
- **Cost:** 7 bytes per connection to a coordinator, in wire version 6.
- **Test:** `test_client_skips_a_server_at_the_address_of_a_coordinator` in `tests/system/test_server_outages.py`.

# Administrative commands tried only a host's second address

Status: fixed

- **Found by** the model tester of the users.
- **Symptom:** if a host name had a second address whose packets were dropped, `cluster status` called every running server down.
- **Cause:** the resolver rotated the addresses at each call, to escape a silent one, and the commands resolve a name once before they
  connect. Simultaneous connections to one host also started with different addresses.
- **Fix:** the rotation is deleted. A connection tries the next address after 250 ms without an answer, and returns to the first with a
  longer timeout.
- **Test:** `TwoAddressTest`.

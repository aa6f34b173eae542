# Machines with one short host name were taken for one machine

Status: fixed

- **Found by** the model tester `takeovers`, in the fix of [two names of one host](two-names-of-one-host.md).
- **Symptom:** with `store1.rack1` to `store1.rack3`, the servers shared a failure domain, and exited at every start.
- **Cause:** a name counted as the server's own if its first label was the host name.
- **Fix:** that rule applies only to a name that resolves to a loopback address.
- **Cost:** none.
- **Test:** `HostAliasesTest.EqualShortNameAloneIsNoProof`.

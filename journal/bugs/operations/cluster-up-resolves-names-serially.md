# `cluster up` resolves host names one at a time, outside its timeout

Status: open

- **Found by** a model tester, with 43 names and 3 s per lookup: `cluster up --timeout-seconds 20` took 129 s.
- **Cause:** `is_local_host` blocks for each name in turn. It also takes a failed lookup for a remote host, so the error does not name the lookup.
- It has no expected-to-fail test yet.

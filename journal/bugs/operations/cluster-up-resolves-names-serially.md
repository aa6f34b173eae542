# `cluster up` resolved host names one at a time, outside its timeout

Status: fixed

- **Found by** a model tester, with 43 names and 3 s per lookup: `cluster up --timeout-seconds 20` took 129 s.
- **Cause:** `is_local_host` blocked for each name in turn. It also took a failed lookup for a remote host, so the error did not name the lookup.
- **Fix:** every command that needs this host's nodes looks up all names at once, on up to 256 threads. The timeout starts before that, and the error names a failed lookup.
- **Test:** `test_cluster_up_looks_up_its_hosts_concurrently` in `tests/system/test_host_faults.py`.

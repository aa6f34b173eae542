# Slow name lookups made `cluster status` report every node down

Status: fixed

**Cause.** With a dead first name server, glibc answers after 5 s. That counted toward the status timeout of 2 s, and the status advised `coordinator replace`.

**Fix.** The timeouts of all administrative requests start after their lookups, and a failed lookup is reported as such. An exiting process skips the lookups that have not begun.

**Limit.** A process runs 16 lookups at once, so at 5 s each, the status of 400 hosts would take over two minutes (an estimate).

**Test.** `test_status_does_not_count_name_lookups_toward_its_timeout` in `tests/system/test_host_faults.py`.

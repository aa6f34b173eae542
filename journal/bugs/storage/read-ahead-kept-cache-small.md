# The read-ahead made members decode a dead server's fragments twice

Status: fixed

- **Found by:** the model that caused it, in a measurement of the degraded restart. No release had it.
- **Symptom:** with one of 14 servers down, each fetched 229 MB of fragments in an 8+2 restart, instead of 146 MB.
- **Cause:** the read-ahead had begun to keep the fragments that were already read. Their reservation held the cache at an eighth of its
  size until the restart ended, so decoded fragments were evicted before their second reader came.
- **Fix:** each value that enters the cache displaces such fragments. Servers now fetch 150 MB.
- **Test:** `ReadAheadTest.FragmentsThatWereReadLeaveTheCacheToFetchedOnes`.

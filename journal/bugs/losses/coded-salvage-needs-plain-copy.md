# The salvage of a coded group needed space for a plain copy on every member

Status: fixed

- **Found by** a model tester, before coded containers were released.
- **Symptom:** an 8+2 container with one group, on servers that were 13% full, could not get past one lost record: `loss accept` waited, and commits too.
  With enough space, a salvage turned 43 MB into 336 MB until the data was overwritten.
- **Cause:** a salvage installed the whole group as plain data, which is k times a member's size. The other members then copied that replica.
- **Fix:** a source without gaps sends each intact key as the target's own records (`storage/salvage/stored_key.cc`). The merger rewrites order keys, and peers find a
  fragment by its order key, so a key is kept whole or not at all.
- **Also fixed:** `loss accept` reported success in that state, because it took any undamaged member for a rebuilt one. It now needs k of them.
- **Test:** `test_salvage_needs_space_only_for_a_members_fragments`.

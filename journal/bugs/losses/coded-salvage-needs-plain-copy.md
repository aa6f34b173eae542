# The salvage of a coded group needs space for a plain copy on every member

Status: open

- **Found by** a model tester. It concerns only coded containers, which are not released.
- **Symptom:** an 8+2 container with one group, on servers that were 13% full, could not get past one lost record: `loss accept` waits, and commits too.
  With enough space, a salvage turned 43 MB into 336 MB until the data was overwritten.
- **Cause:** a salvage installs the whole group as plain data, which is k times a member's size. The other members then copy that replica.
- **Next:** keep the decodable records coded, and expand only the damaged ones.
- **Fixed part:** `loss accept` reported success in that state, because it took any undamaged member for a rebuilt one. It now needs k of them
  (`test_loss_accept_succeeds_only_after_a_salvage`).
- **Expected to fail:** `test_salvage_needs_space_only_for_a_members_fragments`.

# `loss accept` left members of a coded group unmarked, and `--omit-lost` failed

Status: fixed

- **Found by** the model tester of the tools.
- **Symptom:** three of six members had lost the same records. After `loss accept`, the others still listed the lost keys, so most runs of `container rollback --omit-lost` failed with `data_lost`.
  Each `verify` reported them as corrupt again.
- **Cause:** such a member flags its replica once it fails to decode a record. Its full transfer then succeeded from any other unmarked member, because the source fetched the target's own,
  intact fragment. A member that no read had reached was never flagged at all.
- **Fix:** a full transfer keeps a record coded only if k fragments exist, so only a member with the marker can supply it. `loss accept` has every member decode the group, and waits until each can.
- **Cost:** a full transfer that gets a fragment without decoding reads k - 1 further ones. `loss accept` decodes each affected group once on every member.
- **Tests:** `ConversionTest.TargetsOwnFragmentDoesNotRepairAnUndecodableRecord`, and `test_three_damaged_fragments_lose_only_their_record`.

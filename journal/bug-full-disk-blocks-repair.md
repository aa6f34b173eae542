# Repair, catch-up and deletion wait for space that only they could free

- **Found by:** the model testers `storage` and `tools`.
- **Symptom:** on a nearly full disk, a repair or catch-up fails with `no_space` for good, or a deletion frees nothing.
- **Cause:** aggregation skips all segments of damaged replicas, a full copy may not use the reserve, compaction copies only whole
  segments, and the deletion marker of an upgraded container counts as data.
- **Status: open.** No fix was attempted. It has no test yet.

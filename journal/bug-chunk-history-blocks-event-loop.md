# The history of one chunk can block or crash all its replicas

- **Found by:** the model testers `guards` and `storage`.
- **Symptom:** many writes with a shrink, or many punches, in one chunk block the servers for minutes. Hundreds of strided punches
  exhaust their memory.
- **Cause:** `find_kept_runs` expands a truncation for each record, `hides_older_version` is quadratic, `find_visible_parts`
  copies every expanded region, and scans yield only between keys.
- **Status: open.** No fix was attempted. It has no test yet.

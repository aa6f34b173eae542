# The tools took the coordinators and their racks from an outdated config

Status: fixed

- **Found by** the model tester of the operations.
- **Symptom:** after a resize, `cluster status` and a running exporter missed the added coordinators. After a resize or a replacement,
  `start-maintenance --rack` permitted a stop that took the majority.
- **Cause:** only the addresses came from the cluster. The number and the racks came from the local config.
- **Fix:** the tools list the coordinators that the cluster announces, and each node reports its own rack. The config supplies a rack only
  for the same address.
- **Test:** `test_older_config_shows_the_current_coordinators_and_racks`.

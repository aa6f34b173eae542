# A repeated export took a damaged archive of 0.3.0 for another container's

Status: fixed

Found by the model tester `upgrades`, with a missing, partly written block of an array with a complex `_FillValue`.

**Cause.** The recorded checksum covers the placeholder of 0.3.0. It was converted only through the intact file.

**Fix.** The comparison with the snapshot also tries the array's `fill_value` and `missing_value` as the placeholder. No cost otherwise.

**Test.** `test_blocks_with_the_placeholder_of_an_earlier_release_are_replaced` in `tests/system/test_archive_durability.py`.

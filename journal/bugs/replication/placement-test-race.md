# The placement test failed now and then

Status: fixed

Found by a full test run; it failed in 4 of 152 runs under AddressSanitizer.

**Cause.** `test_placement_can_be_changed_and_survives_a_log_rebuild` in `tests/cli/test_drive_sizes.py` restarted all servers from one
config, so the three of 8 MB returned with 64 MB. Its last two assertions raced with the correct rebalance.

**Fix.** The small servers restart from a config with their own capacity. The assertions are unchanged. With a pause of 5 s before
them, the old test fails and the new one passes.

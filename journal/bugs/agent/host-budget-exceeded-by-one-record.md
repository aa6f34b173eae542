# A full host budget was exceeded by one record per process

Status: open

- **Found by** a review of the host budget.
- **Symptom:** one rank filled a budget of 64 MiB with records of 128 KiB. Four others then added 8 MiB each, for 92 MiB in all.
- **Cause:** a process with no outstanding batch never waited, so that a paused one could not starve it. That is safe only while the
  budget has one record free per process, which ends when a process joins a full budget or a larger record appears.
- **Sibling,** from reading: the largest record so far was every process's reserve, even above its share after others had joined.
- **Fix:** a process that holds any of the budget writes a heartbeat into the table. While such processes occupy the others' reserves,
  everybody waits. A reserve is at most the share.
- **Second fix:** the model tester `visibility` found that a process with only staged records or free pages had no heartbeat. It
  now has one, and sends the staged records once its share has shrunk.
- **Third fix:** the model tester `budgets` found that after the 20 s timeout, a late process staged about 1,000 small records instead of
  one: 89 MB against a budget of 64 MiB. `wait_for_space` admitted records until a batch existed. It now sends the staged records
  once they fill the process's reserve. The deadline of an interrupted or much earlier wait no longer shortens a new one. See
  `test_small_records_exceed_the_budget_by_one_record_after_the_timeout` and `InterruptedWaitForTheHostBudgetDoesNotShortenTheNext`.
- **Cost:** the first record of a late process waits until as much has drained. The table is 128 KiB larger.
- **Remaining:**
  - A process that has been paused for 5 s no longer counts, and each other one can then exceed the budget by one record. Its
    memory cannot be taken, so the alternative is that one paused writer stops the others.
  - The same holds after 20 s for a running process whose buffer does not drain; see
    [the hang](aborted-epoch-blocks-host-budget.md) that this fix caused.
  - Records are not reserved atomically, so one that is being copied at the instant of the join is missed.
  - Ranks that share nothing and see no rank count cannot know of each other.
- **Attempt:** a build that counted paused holders and had no timeout admitted no record above the budget, because the late ranks never wrote. With running servers,
  `test_paused_rank_with_the_whole_budget_blocks_no_other` then had not ended after 110 s. A record needs memory before it can be sent, and a reserve for it would need
  the sizes of processes that have not started.
- **Tests:** `test_first_large_records_wait_for_space_in_a_full_budget` in `tests/system/test_agent_jobs.py`. The next two
  cover a paused holder and an idle one.
- **Expected to fail:** `test_budget_counts_the_records_of_a_paused_rank` in `tests/system/test_paused_budget_holder.py`.

# A survivor with an expired launch token fenced the relaunch

Status: fixed

- **Found by** a model tester, before the release of 0.9.0.
- **Symptom.** Rank 0 of an `import` was paused after it had checked its token, and the job was relaunched. The survivor's takeover then succeeded, so
  every rank of the relaunch failed. Nothing was mixed or lost.
- **Cause.** The client checked the token's generation, but the takeover fetched the current one by itself.
- **Fix.** The takeover states the token's generation as `expected_generation`, so the log refuses it.
- **Test:** `test_survivor_that_was_paused_at_any_request_does_not_fence_the_relaunch` in `tests/system/test_relaunch.py`.

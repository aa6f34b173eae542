# With thousands of containers, a scrape of the metrics times out

Status: open

Found by the model tester of the guards. The causes come from reading the code. No fix has been tried.

| Symptom | Cause |
|---|---|
| `epochstore metrics` took about 20 s with 4,096 containers on a loaded machine, which is the shipped `scrape_timeout`. | `add_container_samples` makes three calls to the leader per container, one at a time. |

**Test.** `test_scrape_does_not_call_the_leader_per_container` in `tests/system/test_known_issues.py` shows it.

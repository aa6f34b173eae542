# The status recommended a replacement that was refused

Status: fixed

Found by the developers, when they reran the scripts of earlier bugs.

**Symptom.** After two of three coordinators were lost, `cluster status` printed a `coordinator replace` command that failed with `unavailable`.

**Cause.** The command had come to need `--lost-hosts-are-off` for a lost majority, and the remedy was not changed.

**Fix.** If no majority with logs answers, the remedy says to switch the silent hosts off, and has the flag.

**Test.** `test_two_lost_coordinators_of_three_are_replaced_as_the_status_recommends` in `tests/cli/test_coordinators.py`.

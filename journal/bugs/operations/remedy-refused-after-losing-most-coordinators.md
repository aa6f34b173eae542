# `cluster status` recommends a command that is refused

Status: fixed

- **Found by** a model tester, on 0.8.0.
- **Symptom.** A power cut destroys two of three coordinators. The status recommends `coordinator replace`, which is refused.
- **Cause.** The command required enough other coordinators for the new one to recover at once.
- **Fix.** It also proceeds if a coordinator and most servers answer, and no leader does. The lost coordinators are replaced one by one, and the witnesses check the
  survivor's log like a backup. The servers' answers make it unlikely that the missing coordinators lead on the other side of a partition.
- **Test.** `test_two_lost_coordinators_of_three_are_replaced_as_the_status_recommends` in `tests/cli/test_coordinators.py`.

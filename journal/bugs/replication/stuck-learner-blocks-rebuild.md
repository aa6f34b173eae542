# A learner that cannot catch up blocks a rebuild

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `control`.
- **Symptom.** A new server reached the coordinators but not its peers. After another server's loss, groups stayed at two copies,
  and no problem named the cause.
- **Cause.** `choose_kept_members` kept any learner whose server was up, whatever its progress.
- **Fix.** A server that has a learner with two complete sources and copies nothing for 30 s is reported as `move_stuck`, and gets
  no further groups. Its learners are replaced where a rebuild or a drain needs them. A move that only balances load stays, so
  that the problem remains visible and ends by itself.
- **Second cause.** The bytes of failed transfers counted as progress, so a learner that kept copying and failing, as on a full drive,
  was never replaced. A server now reports a learner of which three transfers, over 30 s, have failed after their first part, and the
  leader treats it as stuck. Failures before the first part do not count, since a busy source causes them. A balance of kept bytes
  per server was rejected, since other groups' catch-ups would hide the learner.
- **Cost.** The leader scans the groups once per second, and a server its catch-up jobs once more per tick.
- **Test.** `MembershipTest.StuckLearnerIsReportedAndDoesNotBlockARebuild` and `FailingLearnerTest`.

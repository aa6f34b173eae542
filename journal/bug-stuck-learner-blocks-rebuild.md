# A learner that cannot catch up blocks a rebuild

- **Status: fixed.**
- **Found by** the model tester `control`.
- **Symptom.** A new server reached the coordinators but not its peers. After another server's loss, groups stayed at two copies,
  and no problem named the cause.
- **Cause.** `choose_kept_members` kept any learner whose server was up, whatever its progress.
- **Fix.** A server that has a learner with two complete sources and copies nothing for 30 s is reported as `move_stuck`, and gets
  no further groups. Its learners are replaced where a rebuild or a drain needs them. A move that only balances load stays, so
  that the problem remains visible and ends by itself. A learner that keeps copying and failing, as on a full drive, is not
  replaced; it shows as `repair_failed`.
- **Cost.** The leader scans the groups once per second.
- **Test.** `MembershipTest.StuckLearnerIsReportedAndDoesNotBlockARebuild`.

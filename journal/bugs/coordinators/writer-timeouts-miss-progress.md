# Timeouts aborted a rank that made progress, or fired late

Status: fixed

- **Found by** the model tester `history`.
- **Symptoms.** `stall_timeout` aborted an epoch whose missing rank kept committing earlier ones, or whose finish the leader was holding.
  `writer_timeout` never fired for a rank that joined an earlier epoch after the blocked one had opened.
- **Causes.** A join or finish updated only its own epoch's timers, and later epochs inherited progress only at a tick. The timers ran
  while a leader with an unconfirmed log held requests.
- **Fix.** A join or finish updates all later open epochs too. The clients' clock pauses until the log has a verdict.
- **Cost.** A dead writer is noticed later by the time that a new leader needs to confirm its log.
- **Tests.** In `TimeoutTest`: `CommitsOfEarlierEpochsAreProgress`, `RankThatDiesAfterJoiningAnEarlierEpochCostsWriterTimeout` and
  `TimeoutsPauseWhileTheLeaderHoldsRequests`.

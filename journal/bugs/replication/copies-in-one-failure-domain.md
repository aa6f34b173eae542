# An epoch committed with both copies in one failure domain

Status: fixed

- **Found by** the model testers `history` and `control`.
- **Symptom.** A group had two members in one rack, during a move or after an urgent learner. With the other members down, the epoch
  committed with `min_copy_count` 2, and the loss of that rack lost it.
- **Cause.** Every count of copies counted servers.
- **Fix.** These count failure domains (`protocol/failure_domains.h`): the writer's quorum, skips, deferral and relays; the seal tally and
  repairs; certificates and removal witnesses, from log format 5 on; the replicated epoch; dropped digests; health; and the planner's urgent
  learners and cancelled departures. An old cluster whose three domains differ only in letter case counts its spellings, or it could not commit.
- **Cost.** A commit now waits while only one domain of a group is up, as it always did outside moves.
- **Tests.** `FailureDomainTest`, `MembershipFaultsTest.AcknowledgedBatchesSurviveTheLossOfADomainWithTwoMembers`, and the switch
  `WITHOUT_DOMAIN_QUORUM` of `spec/departure.pml`. `spec/replication.pml` still has one server per domain.

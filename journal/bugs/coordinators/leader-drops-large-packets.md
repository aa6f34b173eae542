# A leader whose link drops only large packets keeps its leadership

Status: fixed

- **Status: fixed.**
- **Found by** the model tester `stress`.
- **Symptom.** Nothing committed while the fault lasted.
- **Cause.** Raft's heartbeats and votes are small and passed, but the servers' reports did not.
- **Fix.** The first Raft message of a connection is padded by 10 KiB, and so is one per ping interval while the leader suspects
  most servers. Such a leader is then isolated, and the others elect another.
- **Two gaps,** found by the model tester `ledger`. The padding tested only the leader's outbound path. With few replicas per server, the
  reports passed, and only a client's large finish stalled. A follower now answers a padded message with a padded one, and pads one
  whenever its gateway loses the link to the leader.
- **Rejected.** Padding in every ping interval caused an election in `PartitionTest.LearnerIsAnnouncedOverASlowLeaderLink`, where
  large frames queue. Resigning for lack of reports would cause endless elections during an outage of all servers.
- **Cost.** A follower with this fault cannot help a restarted coordinator to recover.
- **Tests.** `PeerLinksTest`.

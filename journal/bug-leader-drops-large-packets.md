# A leader whose link drops only large packets keeps its leadership

- **Status: fixed.**
- **Found by** the model tester `stress`.
- **Symptom.** Nothing committed while the fault lasted.
- **Cause.** Raft's heartbeats and votes are small and passed, but the servers' reports did not.
- **Fix.** The first Raft message of a connection, and one per ping interval, is padded by 10 KiB, so such a coordinator is
  isolated and the others elect a leader. Resigning for lack of reports was rejected: the same coordinator can win again, and an
  outage of all servers would cause endless elections.
- **Cost.** 34 kB/s per busy link between coordinators. A follower with this fault no longer helps a restarted coordinator to
  recover; `cluster status` names it.
- **Test.** `PeerLinksTest.LeaderWhoseLinkDropsLargePacketsIsReplaced`.

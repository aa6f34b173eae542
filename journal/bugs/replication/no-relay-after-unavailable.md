# Members that had answered `unavailable` got no relay

Status: fixed

- **Found by** reading; the model tester `clients` reproduced it.
- **Symptom.** Two restarting servers declined a batch, and the writer was then cut off from both. The commit hung on a healthy cluster.
- **Cause.** The quorum relay left out members with `was_unavailable`, which only a direct acknowledgement resets.
- **Fix.** It leaves out only members that refused the batch for good.
- **Cost.** One relay attempt per `suspect_timeout` while such a member is still not ready.
- **Test.** `MembershipFaultsTest.BatchIsRelayedToMembersThatFirstDeclinedIt`.

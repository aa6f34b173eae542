# One rack's outage during a move left a new leader's log unconfirmed

Status: fixed

- **Found by** the model tester `control`.
- **Symptom.** The leader's rack lost power while its replicas moved within it. The next leader answered no client.
- **Cause.** The log needs more than half of all replicas, and the sources and targets in that rack were exactly half.
- **Fix.** A group's members in one failure domain count as one replica, which any of them confirms.
- **Cost.** Until the log is confirmed, each server's first report visits all groups instead of all servers.
- **Test.** `FailureDomainTest.NewLeaderConfirmsItsLogWithoutTheDomainOfAMove`.

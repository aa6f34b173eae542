# Recovery with a coordinator missing, and replacement

**Problem.** A restarted voter waited for all others. After a power cycle, four of five intact coordinators served
nothing, and a lost host could return only at its old address.

## Recovery rule

| Option | Result |
|---|---|
| wait for all others | safe; one missing coordinator stops the cluster after a power cycle |
| wait for three of four | 6,026 lost commits in 100,000 seeds of an abstract model, run before this implementation |
| two rounds, with probes that raise terms | 757 lost commits in the same model: an unheard candidate can be several terms ahead |
| two rounds, confirmed terms and a vote for itself (chosen) | none in 4,000,000 seeds of the model |

libraft has no event that raises a term, so `RaftCore::raise_term` gives it a vote request for an empty log. A follower's
restart interrupts commits for a median of 4 ms of simulated time.

The model assumes one lost disk at a time. The earlier rule also survived two empty disks out of five, and the new one did
not: the two empty voters and two that lack an entry form a round. So an empty voter does not count other empty voters.
Not counting them at any voter was rejected, since three intact voters and one replacement could then not recover.

`recovery_test.cc` delivers each message by script, with a one-hour election timeout. Pre-votes make the schedules longer
than the model's, since a candidate needs a majority before it increments its term. Each removal fails a schedule:

| Mutation | Fails |
|---|---|
| `recovery_quorum`, `recovery_with_two_empty_logs` | `TwoEmptyDisksWaitForTheLastCopyOfAnEntry` |
| `recovery_nonce` | `AnswerToAnEarlierProcessDoesNotCount` |
| `recovery_second_round`, `recovery_vote_filter` | `EntryThatCommitsBetweenTheTwoRoundsSurvives` |
| `recovery_self_vote` | `LostVoteIsNotCastAgain` |
| `confirmed_term_for_recovery` | `InterruptedRecoveriesDoNotIncrementAnUnconfirmedTerm` |
| `confirmed_term_for_election` | `CandidateDoesNotIncrementAnUnconfirmedTerm` |
| `durable_term_before_sending` | `ProbeIsAnsweredOnlyOnceItsTermIsDurable` |

## Replacement

The safety argument is reasoning and a few scripted tests; no model has checked it.

- **A Raft membership change** needs a leader. Two of three coordinators have none after a power cycle, which is when a
  replacement is most needed.
- **The sender's generation in each message** is safe only if every survivor stores the new generation first. A survivor
  that missed it could go on collecting the old host's votes while the new host votes for another.
- **All generations in each message, which must be equal** (chosen). A survivor that missed the change can talk to the old
  host or to the others, never to both, so a quorum of survivors suffices.

Clients could simply follow a redirect to an unknown address. Announcing the addresses also keeps a running server
connected after all of its configured coordinators have been replaced.

## Wrong keys

A refused handshake failed every call at once, so one misconfigured coordinator failed each client that tried it. Treating
every refusal as "down" would make a user with a wrong key wait for a timeout. Calls now fail once a majority refuses. A
server's refusal always counts as "down", since the coordinators have accepted that client.

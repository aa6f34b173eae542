# Locks, credentials and the audit log

**Problem.** A job's credential deleted the administrator's named snapshot, and no node logged it. Monitoring needed the cluster key. A credential had one
container and no expiry. Coordinators and servers each had their own permission rules. The options below were compared by reasoning, not measured.

## Where a credential's containers and expiry are

| Option | Result |
|---|---|
| in the principal, bound by the secret | Nodes need no state. But the greeting has 15 spare bytes and is plain text, and an extension needs a new identity, which a running job cannot adopt. |
| **in the log, and sent to the servers** | Chosen. It also gives the servers the labels for their denials. |

A server accepts a principal with a container before it has the record, as the files of 0.8.0 require. A credential with an expiry therefore has no container
in its principal, and a server without its record answers `unavailable`.

Coordinators expire a credential when they apply an entry with a later time. A first design had the leader propose a revocation, but requests could
pass between an election and that proposal, and an expired credential could not have been extended. An entry with an earlier time
[undoes the expiry](../bugs/operations/ended-credential-harms-others.md), and a lock also needs [the servers' clocks](../bugs/pins/clock-jump-ends-lock.md).

## What else destroys history

A rollback adds an epoch. Retention settings, `loss accept`, `ReplaceOriginal` and `rebuild-log` need the cluster key. A writer can still push unnamed epochs out of the
retained set by committing, which is its job. A lock is a field of the snapshot's record, which servers already store, so a rebuilt log keeps it. The cluster key can end a timed lock:
it can also erase the drives, so a stronger promise would be false.

## Audit log

| Option | Result |
|---|---|
| the leader writes a line after applying | It loses the change if it crashes between the commit and the line. |
| every coordinator writes when applying | A restart repeats lines, and a coordinator that returns through a snapshot, or crashes just after writing one, misses some. |
| **the same, with sequence numbers, a cursor file and the last 128 KiB in the state** | Chosen. |
| denials in the Raft log too | A denied client could fill the coordinators' log. |

The state machine audits every permitted request whose table entry says so, and any type without an entry. Lines come from protobuf reflection, so a new command
needs no audit code. They omit all `fixed64` fields, the schemas' type for tokens.

# Connections at the descriptor limit

## Problem

A process at its limit closed the connection with the oldest input. A server discards the pieces of a record with their connection,
and the sender reconnected at once, which closed the next one. Four ranks with 64 descriptors sent 31 GB to 40 servers in 120 s, and
[completed no record](../bugs/operations/low-descriptor-limit.md).

## Decision

The owner of a connection for data states whether it is busy: it has calls, a grant, a part of a record, a queued response or a
transfer. A new one waits until another is idle. That wait does not count as the peer's silence, or the writer would skip the replica.
The same job now commits in 9 s and sends 1.004 bytes per needed byte. The tester measured 11 s without a limit.

- Connections to the coordinators do not wait, and are not taken for idle. They would always be the only idle ones, and their
  sessions' leases would expire in the queue.
- Busy connections can stay busy for ever, and servers can wait for each other's descriptors. So a wait ends after 10 s, or after 1 s
  in a listener, whose client cannot know why it waits. The *newest* busy connection is closed, so the older ones complete records of any size.

## What failed

An accepted connection first counted as busy until its first frame. A burst of new ones then evicted connections in use, and kept
one that had never sent anything. It is now busy only during its handshake, for at most 1 s.

## Cost

At the limit, the waiting connections are polled every millisecond. Below it, nothing changes.

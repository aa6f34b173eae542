# Identifying and stopping local node processes

## Problem

`cluster up` detaches up to 1,000 processes, and a later `cluster up`, `down` or `restart` must find
them. It must never signal a recycled pid, must end a SIGSTOPped node, and must not start a node twice
when two commands run at once. Fault tests delete and replace data directories meanwhile.

## Options

The alternatives were only reasoned about; `cluster_test` checks the chosen one.

| Option | Problem |
|---|---|
| Pid file with start time and boot id | The file is written after the spawn, so a crash or a concurrent command in between loses or duplicates a node. |
| Ask the node for its pid | A paused or hung node does not answer. |
| The data directory's lock | Lost when a test replaces the directory, and taken only some time after exec. |
| **A POSIX record lock taken between vfork and exec** | Chosen. `F_GETLK` names the live holder, the lock excludes a second spawn, and nothing is stored. |

Signals go through a pidfd that is opened between two `F_GETLK` calls. `posix_spawn` can neither take
the lock nor set the parent-death signal, hence `vfork`. That signal follows the spawning *thread*, so
a benchmark that restarts a server from a short-lived thread would kill it; one dedicated thread
therefore does all spawning.

## Ports

Binding port 0 gives an ephemeral port, which any outgoing connection can take while the node is down.
Ports come from outside that range instead, in random blocks of 16. Two concurrent commands could
still probe the same block before either's nodes listen, so each binds the block's first *UDP* port as
a reservation. A stopped cluster has no reservation: a new cluster can take its ports, and its next
`cluster up` then fails with the node's bind error.

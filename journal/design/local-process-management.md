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

`/proc/PID/status` is opened between two `F_GETLK` calls, and is read before each signal
([no pidfd](portable-build.md#substitutes-for-newer-system-calls)). `posix_spawn` can neither take
the lock nor set the parent-death signal, hence `vfork`. That signal follows the spawning *thread*, so
a benchmark that restarts a server from a short-lived thread would kill it; one dedicated thread
therefore does all spawning.

## Nodes of a service manager

Under systemd nothing took that lock, so `cluster down` and `node remove` stopped nothing and succeeded. The units cannot write
beside the config, and `flock` on the data directory names no pid. Each node therefore takes a read lock on one byte of its
`IDENTITY` file, at an offset made of the cluster id and the node's id. SIGTERM ends it with exit code 0, after which systemd leaves
it stopped. Refusing with "use systemctl" was the alternative, but would make every `node remove` on such a host end in an error.

The first rule for new nodes, "start none if any running node is external", broke two tests that mix `cluster up` with foreground
coordinators. A host now counts as service-managed only if `cluster up` has never run there.

## Ports

Binding port 0 gives an ephemeral port, which any outgoing connection can take while the node is down.
Ports come from outside that range instead, in random blocks of 16. Two concurrent commands could
still probe the same block before either's nodes listen, so each binds the block's first *UDP* port as
a reservation.

A stopped cluster has no process to hold one. Random blocks seemed enough, until a new cluster took a stopped one's block in
CI: there are only 1,700 blocks, and a run creates hundreds of clusters. Each block now also gets a symbolic link to its config,
in a directory of the user. Marked blocks come last instead of being refused, so abandoned configs cannot exhaust the ports.
A random address in 127.0.0.0/8 per cluster would need no state, but the manual promises 127.0.0.1. Holding the reservation in
the test fixture would not help users. Another user's cluster can still take the ports, and `cluster up` then names the bind error.

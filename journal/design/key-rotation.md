# Rotating the cluster key

## Problem

Replacing the key stopped every node and job, and invalidated every credential at once. A job runs for days with its secret
in memory, and opens connections at any time.

## Options

| Option | Result |
|---|---|
| Send the new key through the log, encrypted with the old one | Rejected. Frames are not encrypted, so whoever has the leaked key and sees the traffic gets the new one. The log would also hold secrets. |
| Three steps: accept the new key, use it, drop the old one | Rejected. It needs no handshake change, but three copies of the file to every host, in the right order. |
| Two steps, with the key chosen in the handshake | Chosen. Any mix of hosts within one step shares a key. |
| Key ids in the handshake | Rejected. Hello and challenge have fixed sizes, so that any two versions can report a mismatch. Each half of the challenge MAC proves one key instead, with 128 bits; with one key the bytes are unchanged. |
| Credentials from a second, permanent key | Rejected. Every node would hold that key, so a leak of a node's files would outlast the rotation. |

Nodes poll the key file on a thread. On the event loop, a stalled shared file system would stop all nodes at once. Clients do
not poll, since 40,000 processes would load that file system; they read their file when a node refuses them.

The log records the key id of each credential's newest file, only so that `key retire` can name those that it would lock out.

## What failed

- **Reading the file at most once per second.** The test's second rotation ended 0.8 s after the first, and the job got
  `permission_denied` although its file was current. Any such limit can refuse a valid client. The reconnection backoff already
  bounds the reads, so the limit is gone.
- **The agent's identity,** found by reading the code. It derived from the secret, and the agent recomputed it from the file,
  so a process that had read the old key could not start an agent. The client now passes its token. An agent that had loaded
  the new secret would also have served a new process with a copy of the old file, so the identity includes the file's path.

## Measurements

On one busy 32-core machine, 12 servers and 3 coordinators ran 150 back-to-back checkpoints of 64 MiB from 8 processes, with two
readers, while the key was rotated 30 times in a row. No epoch aborted and no read was wrong. A rotation took 0.9 to 2.0 s, mostly
two polls. The median checkpoint took 0.22 s and the slowest 0.62 s; at least one committed with two copies. On 150 idle servers a
rotation took 1.3 to 1.4 s.

Retiring a key closes all older connections at about the same time. The simulator has no handshake, so its connection reset now
hits all nodes at once in a third of the cases.

# Upgrades

## Problem

The documented rolling upgrade from 0.1.0 stopped the old coordinators in 3 of 6 runs. Both builds had wire version 1 and
called themselves 0.1.0, but a new leader wrote log format 2. A new batch version, error code or `ObjectSpec` field would
likewise have been retried as corruption, or silently dropped. The cause was a version that someone had to remember to raise.

## Options

| Option | Result |
|---|---|
| a cluster feature version, raised by a log entry once all nodes support it | allows rolling format changes, but every change must keep its old code path and be gated by hand; a missed gate is the same fault |
| a test that compares the schemas with those of the last release | depends on a release step, and does not cover builds between releases |
| **a fingerprint that the build derives, compared in the handshake** | nothing to remember for a change of schema; every such change stops the cluster once |

Jobs checkpoint every 15 minutes, so a stop between two checkpoints is cheap, and we chose the fingerprint. Builds that
only fix code have the same one, and can be rolled. Its cost is that even an added field refuses older client libraries.
It cannot see a change of meaning without a change of definition, which must still raise a version. The nonces shrank from
32 to 20 bytes, because an old peer reads a message of the old size before it reports the mismatch.

## What failed

- Deleting `accepts_map_delta` broke 14 of 150 simulator seeds. A session's first directive must carry a whole map, and
  did so only because it was built from a temporary session in which that flag had its default.
- `max_epoch == 0` looked like support for old peers, but describes stored segments of format 3, so it stays.
- The upgrade check first expected 0.2.0's clients to work beside one upgraded coordinator. They fail with
  `version_mismatch` whenever they try that one, so the check now upgrades only a server while the model runs.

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

Jobs checkpoint every 15 minutes, so we took a stop between two checkpoints for cheap, and chose the fingerprint up to 0.8.0. Builds that
only fix code have the same one, and can be rolled. Its cost is that even an added field refuses older client libraries.
It cannot see a change of meaning without a change of definition, which must still raise a version. The nonces shrank from
32 to 20 bytes, because an old peer reads a message of the old size before it reports the mismatch.

## What failed

- Deleting `accepts_map_delta` broke 14 of 150 simulator seeds. A session's first directive must carry a whole map, and
  did so only because it was built from a temporary session in which that flag had its default.
- `max_epoch == 0` looked like support for old peers, but describes stored segments of format 3, so it stays.
- The upgrade check first expected 0.2.0's clients to work beside one upgraded coordinator. They fail with
  `version_mismatch` whenever they try that one, so the check now upgrades only a server while the model runs.

## Rolling upgrades, from 0.9.0 on

"Cheap" was wrong: the stop ends a job of 20,000 processes and every analysis, and six releases in a row needed one. The design now combines all
three options above, because each covers the weakness of another. [The manual](../../docs/internals/upgrades.md) has the rules.

| Decision | Alternative | Reason |
|---|---|---|
| A build states the previous release's fingerprint, which it takes from the record. | a range of version numbers | A build without a record, or with a forgotten version, still refuses its peers. |
| The leader compares each command with the previous record's fields, by reflection, while an upgrade is unfinalized. | a `since` option on each new field | An option can be forgotten like a version. |
| The cluster version is in the map. | the negotiated version of each connection | A client reaches the leader through an agent and a gateway, and its batch reaches servers through other servers. |
| The command line checks the coordinators' versions. | the leader checks them | Either check can be outdated, so safety rests on the old coordinator stopping when it applies the entry. |
| The stand-in release inserts text into copies of six files, and links the other objects. | `#ifdef` in the sources, or a second full build | The product has no test code, and CI compiles seven files, not 500. The stand-in can only add members of a oneof. |

Two faults were found while designing. An old leader logged a new server's registration with its unknown fields, which only the new followers would have applied.
And a release that has deleted a gate cannot replay the log from before that finalization, which an idle cluster keeps for months.

Measured with `test_rolling_upgrade.py` on a heavily loaded 32-core machine, with four servers and three coordinators, through four rolling restarts and the finalization:

| Job | Median, s | Maximum, s |
|---|---|---|
| writes paced over 3 s | 3.04 | 3.06 |
| a variant with back-to-back epochs of 34 MB, loopback limited to 400 Mbit/s, three restarts | 1.82 | 2.15 |
| back-to-back epochs of 0.5 MB, old library | 0.025 | 0.46 |

No epoch aborted. The maximum is the election after the leader's restart, so a checkpoint stays below twice its usual time only if that is above about half a second.
A leadership transfer before the exit would shorten it, and was not built.

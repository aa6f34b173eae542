# Keeping the previous release out of a finalized data directory

**Problem.** 0.9.0 [rewrites the manifest and the log](../bugs/upgrades/refused-downgrade-erases-loss-counts.md) before it reads the cluster version.
It cannot change, so the finalization must raise a version that it checks earlier. Only the chosen option was built.

| Option | Verdict |
|---|---|
| store the loss counts in a metadata key, which 0.9.0 preserves | Protects one field, but neither the segments nor the log. |
| raise the version in `IDENTITY` | Covers both roles at once. But the running node holds its lock on that file, a replacement needs free space, and it is not atomic with the first new field. |
| a second version constant for each file | Every later release would have to remember to raise it. |
| **the frames of the manifest and the log have the cluster version** | A frame is atomic and preallocated, and the one that first has a new field also has the new version. The same check protects the next release's files from this one. |

The manifest's version goes from 7 to 9, and the log's from 1 to 9. Neither falls again.

## Cost

One more write of each manifest at the finalization, and one more log record after a coordinator's first received snapshot.
A first version also wrote at once in every new cluster, which protected nothing.

## Limits

- A node that is down at the finalization still accepts 0.9.0 until it has learned of it. A server's files then have nothing new that is committed.
- A coordinator raises the version when it applies the finalization, not when it stores that entry. 0.9.0 preserves the commands of stored entries.

# Rewriting the containers from before 0.3.0

## Problem

[Object ids](object-ids.md) left such containers on XXH3 data ids forever. That took 490 lines in `client/legacy/`, and special cases in the
reader, the writer, the copy, the loss survey and the storage engine. Each new feature needed another, `--omit-lost` refused these containers, and
[one collision](../bugs/upgrades/constructed-names-share-an-id.md) still lost data.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| servers re-key their records | the id selects the group, so every record moves between servers, and only clients know the names |
| rewrite into new epochs of the same container | the retained numbers change, or every reader needs a table of aliases |
| old containers are read-only, and the operator clones them | the reader keeps its special cases; snapshots, pins and credentials are lost |
| `clone` each retained epoch | a full copy per epoch, and it stops at lost data |
| copy out and back, to keep the container id | two copies, and servers assume that an id's epochs never repeat |
| **copy the differences between retained epochs into a new container, and swap in one log entry** | the original is untouched until the verified copy replaces it |

## Details

- **Credentials.** Their secrets derive from the container id. The copy therefore stores `original_id`, and servers and coordinators accept that id.
  This is the only trace outside `migration/`, apart from the refusal. Deleting an original also deletes its unfinished copy, which its revoked credentials could otherwise read.
- **No resumption.** A kill aborts the open epoch, whose number can never be used again in that container. So the next run starts a new copy.
- **Lost elements.** A read fails as a whole if one element is lost. Bisecting a wholly lost chunk would take two reads per element, so servers got
  `omits_lost_bytes`. The copy marks the chunk as lost, and writes the remaining elements over it. Its unwritten elements become lost, which is the safe direction.
- **Unknown keys.** Keys change their group with the id, and no listing shows deletions. So every absent key of such an object becomes lost.
- **Verification** reads both containers through one class, and so cannot find a misreading of the old format. The tests cover that: one compares
  with a model of what 0.2.0 wrote, and one with the answers of 0.8.0 itself to every read of 31 epochs, errors included.

## Cost

One run each, on a machine that other builds overloaded. Release 0.8.0 had added four epochs to a container of 0.2.0: an array of 260 MB with small overwrites,
200,000 keys and 3,000 small arrays. The rewrite took 67 s, and 26 s of the command's CPU time. Probing empty values only after a listing has reported a loss
made that 49 s and 20 s. The command makes one request at a time, and was not optimized further, since it runs once. One server's directory grew
from 228 to 305 MB, measured a few seconds later; each overwrite copies whole blocks. The checksums of the large array and the keys equalled those of 0.8.0 in all four epochs.

## Wrong guesses

- I expected a `kLostKeys` record to survive an earlier `kEraseObject` of its own rank and epoch. Without a key range it yields to any deletion of that epoch, so lost
  attributes read as absent in the copy. The command's own verification refused that copy. The markers now have an explicit range.
- I expected the seal to ignore loss markers in the catalog. It treated every catalog record as a declaration.

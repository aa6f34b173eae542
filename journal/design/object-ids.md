# Object ids

## Problem

`delete_object("vvel2")` erased elements and attributes of `uvel1`. Data ids were XXH3-128 of the name with seed 1, and
attribute ids with seed 2. For 4 to 8 bytes XXH3 only XORs the seed into the input, so flipping the two low bits of the
first and the last character (`u`/`v`, `1`/`2`) equals changing the seed. `verify` passed, since all replicas agreed.
The tests used the names `object-0` to `object-3`.

New ids are truncated SHA-256 with a domain prefix. An id is computed once per opened object or attribute update, so its
speed does not matter. The difficulty is existing containers, whose old epochs must stay readable.

## Options for existing containers

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| rewrite all data | the id selects the group, so every retained byte moves |
| a migration epoch of its own | takes an epoch number that the job is about to use |
| servers rewrite attributes at start | must also cover batches that are committed but not installed, and those fetched later |
| a scheme per object, in its catalog entry | ranks that re-create an object without a barrier disagree on the scheme, and the epoch aborts |
| erasers for only chunks or only keys | separates arrays from attributes, but not keys from attributes |
| read new attributes over the old ones, with no copy | deleting the colliding object still erases the old ones |
| **keep data ids; rank 0 of the next epoch copies the attributes** | atomic with that commit, needs no operator, and rewrites nothing at start |

The first design copied to the attributes' ordinary keys. That is wrong in three schedules, which `test_upgrade.py` runs:

- Two epochs are open, so both copy, and the second undoes the first's update. Copies therefore have their own keys.
- Rank 1 deletes the object in the copying epoch, and an eraser spares other ranks' records. Hence the deletion marker.
- The second epoch erases an old attribute record after the first wrote a key of that name. Hence the eraser's epoch limit.

Clients cache `last_legacy_epoch`, so the upgrade aborts undecided epochs, which makes it final.

Data ids of an upgraded container are XXH3 with one seed, which had no collision among the similar names of `placement_test.cc`.
Clients [detect constructed ones](../bugs/upgrades/constructed-names-share-an-id.md). An old record that could be either a key or an empty
attribute is shown as both, as before: its bytes are the same in both cases, a guess could lose it, and an error would make
both objects unreadable.

## Other hashes

| Hash | Finding |
|---|---|
| batch hash and digest sum | 128 bits with one seed, over input that includes a random session id |
| view summary of `verify` | its seed is itself a hash, so similar keys do not give similar seeds |
| chunk image cache | a hit compares the full identity |
| `DisjointRegionCache` | a collision keeps hidden bytes, and changes no answer |
| retry token key | 64 bits over a request with a random 64-bit token; 4,096 are kept |
| group of a key, Bloom filters, locality key, read popularity | not identities |
| frame and block checksums | detect damage; no lookup depends on them |

## Do the tests catch it now?

`generate_object_names` draws families of names that differ in a letter and an index. With the old ids restored (mutation
`object_id_separation`), 3 of the first 300 simulator seeds fail: lost elements, an attribute listed as a key, and a key
listed as an attribute. Of three 60-name seeds of the real-cluster model test, one failed, one passed, and one never ended
because a listing repeated a key, which now fails the test. The suite keeps the two that detect the fault. The three
5-name seeds that ran passed, so the number of objects matters as much as their similarity.

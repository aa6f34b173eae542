# Keeping room for the next checkpoint

One killed analyst per checkpoint filled a cluster of twelve checkpoints, and the model stopped while the status said healthy.
The full cluster then refused the deletions that would have freed it.

## Who refuses a pin

| Option | Why not, or why |
|---|---|
| end the oldest pins | breaks the promise to readers |
| a fixed limit on held epochs | no default suits both 16 MB and 60 TB |
| refuse by the servers' free bytes | readers pin right after a commit, when the released epoch is not yet freed |
| the leader refuses by itself | it does not know which epoch "the newest" will be when the entry applies |
| **the leader attaches a limit, and the state machine applies it** | chosen; the last limit also serves a new leader until servers report |

The next checkpoint is estimated as the second largest recent epoch. With the largest, one import of 40% of the capacity would
refuse pins everywhere for a day. With the container's visible size, an append-only archive would at a third of the capacity.

## Measured

30 checkpoints of 16 MB on local servers, `retain_count` 2, with a live reader that tries to pin each. One run per cell, on a busy
machine.

| Servers, capacity, pause | Pins granted | Aborts with the limit alone | With the wait for freed space |
|---|---|---|---|
| 3, 200 MB, 0.2 s | 7 | 0 | 0 |
| 5, 200 MB, 0.2 s | 11 | 0 | 0 |
| 3, 200 MB, none | 7 | 1 | 0 |
| 3, 100 MB, none | 2 | 12 | 0 |

## Wrong guesses

- **The limit would suffice.** A checkpoint that follows at once outruns aggregation. A full server with background work now
  answers with a retryable error for five seconds per epoch, which also delays a hopeless epoch's abort by that much. The wait was
  first `lag_timeout`, which the simulator sets below aggregation's poll interval.
- **Every server should count.** One disk that another program fills would refuse all readers, although commits survive it. The
  first test for "full even without held epochs" subtracted a whole checkpoint per held epoch. The fault harness's held epochs are
  smaller, so it missed such a server; it now uses stored sizes.
- **Padding is negligible.** With 8 KiB segments a simulated checkpoint did not fit. It is counted now.
- **One check of a pin per second is enough.** A client whose pin was refused did not see holders that had died within that
  second. Its request now bypasses the rate limit.

## Deleting without space

Erasing records may use the reserve. Key deletions get only half, because the compaction that frees their values needs the rest.
A file system that another program has filled has no reserve, so each server keeps a file of 256 KiB. It is removed when a
deletion arrives; removing it when the disk fills would hand its blocks to that program. On three full tmpfs mounts, a write
was refused, a deletion committed, and the next write succeeded.

## Constant arrays and rebuilds

The forecast multiplied a checkpoint's stored size by the container's compression ratio. One array of 8 GiB of zeros made
that ratio so high that five servers of 1 GiB, 4% full, refused pins in every container and placed no replica.

| Option | Why not, or why |
|---|---|
| forecast the stored size | the next checkpoint of a field that compresses by 2 may not compress |
| the decoded size of the second largest epoch | ignores one import of zeros, but not a mask in every checkpoint |
| drop the reservation if it can never fit | one that barely fits still refuses all pins on an empty cluster |
| **the decoded size, but at most three times the stored size of each segment** | chosen; measured model fields compress by less |

A rebuild used to wait rather than take the next checkpoint's room. That trades a second failure, which loses committed data,
for an abort, which does not. It now waits only if the committed epochs do not fit; a drain, which loses no copy, still waits.

A salvage had the same blind spot: it wrote decoded data, so a damaged group of zeros needed its decoded size on all three
members. Its streams and its output now stay compressed.

# Catalog pages

## Problem

A client listed only the first 8,192 names, and looked up each further one in a round trip. Its cache was cleared at 65,536 entries, so every epoch of a larger job paid again.

## Options

| Option | Verdict |
|---|---|
| List the whole catalog at the fourth lookup. | A reader of a few arrays would pay for a million names. |
| Raise the cache's limit. | A job that creates new names in each epoch would grow by hundreds of megabytes, and a new process gains nothing. |
| **List the next page after 64 lookups beyond the known pages, and evict single entries.** | Chosen. The 64 is an estimate of a page's cost, and was not tuned. The agent shares each page among its processes. |

## Result

One process wrote one element per array in three epochs, on 24 servers of a loaded machine. Pages and eviction were not measured separately.

| Arrays | Server frames per epoch | Median checkpoint, s |
|---|---|---|
| 60,000 | 1,577 | 1.25 |
| 100,000 | 2,425 | 2.32 |

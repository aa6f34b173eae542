# Lossless compression

At the three-copy roofline, only fewer bytes shorten a checkpoint. The candidates were Blosc, which is
packaged, and a prototype that masks a fill value and bit-packs differences. [docs/reference/compression.md](../../docs/reference/compression.md)
has the hardware and the commands.

## Ratios

Blocks of 16 KiB of Veros restart state; each cell is our codec / Blosc (byte shuffle, LZ4, level 5). The prototype was
tuned on the Gulf Stream region. The other two were generated after the codec was final, and ran for two model days, not half of one.

| Region (`--west`, `--south`) | Restart, Fortran order | Restart, C order | Ocean only, Fortran | Ocean only, C | Restart as float32 |
|---|---|---|---|---|---|
| Gulf Stream (280, 24) | 2.30 / 1.94 | 2.00 / 2.07 | 1.58 / 1.38 | 1.43 / 1.43 | 2.53 / 2.11 |
| Kuroshio (130, 22) | 2.15 / 1.81 | 1.91 / 1.98 | 1.44 / 1.27 | 1.32 / 1.32 | 2.33 / 1.97 |
| Southern Ocean (200, -60) | 1.60 / 1.44 | 1.44 / 1.44 | 1.44 / 1.31 | 1.27 / 1.26 | 1.81 / 1.58 |

In Veros's C order, three time levels vary fastest, and Blosc is equal or up to 3% better. The benchmark's payloads come from
the first row in Fortran order, which is the most favourable one. They reach 2.09 and 1.49, less than their source.

The prototype had 1.85 and 1.42 on somewhat different state. The codec adds differences between rows, a rotation that moves
the sign to the lowest bit, and a choice among up to 16 predictors per block. Their separate gains were not measured.

## End to end

Commit b467dc0 uses Blosc for numeric arrays; 528a09d returns to our codec. Medians (ranges) of three runs. Our runs with random
bits in the first table were alone on the VM, with `epochstore-bench checkpoint --fields 100 --writers 96 --writer-processes 4 --readers 0 --epochs 9
--epoch-bytes 1000000000`; the last column adds `--no-compression`.

| Unlimited links, tmpfs, 4 writer processes | Ours | Blosc | No compression |
|---|---|---|---|
| ocean: MB/s | 2,449 (2,405-2,472) | 1,482 (1,414-1,493) | |
| ocean: writer; server CPU s/GB | 2.6; 2.8 | 3.9; 4.7 | |
| random: MB/s | 2,348 (2,303-2,432) | 2,291 (2,162-2,367) | 2,312 (2,214-2,326) |
| random: writer CPU s/GB | 1.9 | 2.7 | 1.9 |

| Limited links: share of the link roofline | Ours, beside seven other clusters | Blosc, beside two to five |
|---|---|---|
| random | 90% (80-90%) | 94% (93-95%) |
| ocean (ratio 1.49; 1.32) | 124% (115-127%) | 123% (122-124%) |
| restart (ratio 2.09; 1.80) | 155% (123-168%) | 165% (164-165%) |

**The second table does not separate the codecs.** To save machine time, clusters ran side by side, on the wrong guess that
limited links leave enough CPU. With eight, even random bits, which our codec passes through, lost 4 to 14 points. Blosc
reached 92 to 94% of its ratio; the same share would give ours 140% and 190%. Alone on a VM, commit e9b5c9c reached 139% and 193%.

Ours stays because of the first table, and because it stores 12 to 14% fewer bytes. A server validates our block by summing
its bit widths, whereas each of the three replicas must decompress a Blosc block.

## Other choices

- **Speed.** On a busy machine, one core encoded 4 to 9 GB/s and decoded 5 to 11; Blosc did 1.1 to 2.7 and 3 to 7. The
  profile is flat, with 22% in the scalar loops of the mask. A rank with 3 GB spends about 1 s of a 60 s checkpoint, so it was not tuned.
- **Bit streams per lane** instead of the prototype's one function per width: the same source vectorizes for SSE2, AVX2
  and AVX-512, and for all four word sizes.
- **32 probes per block** reject random bits at over 60 GB/s, and the data then stays where it was gathered.
- **The block table is in the index**, and checksums cover blocks, so a partial read needs no extra disk request.
- **The model test found one bug:** a read kept entries of an older epoch after their index blocks were freed.

## Targets

Commit 528a09d, with eight clusters on one VM, missed all four targets. The [current figures](../measurements/earlier-manual-figures.md#compression-and-ceph)
are of e9b5c9c, one cluster at a time. Both the code and the load changed, so the difference is no measure of either.

| Target | 528a09d, eight clusters | e9b5c9c, one cluster |
|---|---|---|
| random bits: 90% of the link roofline | 89.7% (80-90%), missed | 94%, met |
| ocean: 125% | 124% (115-127%), missed | 139%, met |
| whole restart: 160% | 155% (123-168%), missed | 193%, met |
| blocked time with a host budget of 75%: 15% of the checkpoint | 37% (32-37%), missed | not measured, so **still missed** |

The nine runs with a host budget failed at startup, because the command passed `--agent on`, which is an option of the fault
harness and not of the benchmark. The 4% with the default buffer does not replace them, since that buffer holds the whole state.

The superseded times of 528a09d, as medians (ranges) of three seeds:

| Eight clusters on one VM | EpochStore, s | Ceph, Blosc with zstd, s |
|---|---|---|
| checkpoint of random bits | 5.6 (5.6-6.4) | not measured |
| checkpoint of ocean state | 4.2 (4.0-4.5) | 4.8 (4.6-4.8) |
| checkpoint of a whole restart | 3.3 (3.0-4.2) | 3.4 (3.2-3.5) |
| blocked time, ocean state, default buffer | 1.5 (1.1-1.5), or 36% (25-37%) | |

At e9b5c9c, Ceph blocks a rank with ocean state for less time than our 0.16 s, unless it uses zstd: 0.03 s uncompressed,
0.06 s with LZ4 and 0.70 s with zstd. Ceph's fastest uncompressed checkpoint took 6.6 s, and the other three
combinations of `compare_payloads.py` were not run.

## Blocked time under a host budget

Ocean state at commit 528a09d, with `EPOCHSTORE_HOST_BUFFER_BYTES`, while eight clusters shared the VM and competed for CPU:

| Budget, of the host's state | Blocked time, s | Of the checkpoint |
|---|---|---|
| 4% | 3.8 (3.6-3.8) | 89% (82-93%) |
| 25% | 3.2 (3.1-3.5) | 73% (65-78%) |
| 75% | 1.5 (1.3-1.7) | 37% (32-37%) |

Under that load the default buffer blocked as long as the budget of 75%, so that row overstates the budget's effect.

At 52ba9e3, four ranks of 0.5 GB with a budget of 75% were [blocked for 2 to 8%](../measurements/earlier-manual-figures.md#blocked-time), which meets the
target. The rows for 50% and 25% match the guide's formula with 15/16 of the budget, which predicts 31% and 66%. With the default
buffer, 600 ranks of 0.8 MB were blocked for 4% at e9b5c9c.

## A budget below one record per process

A process may always buffer one record, because the others can be paused. A smaller budget was exceeded up to 3.3 times.

| Option | Verdict |
|---|---|
| Reserve each record in the table, and wait even with an empty buffer | Not built: one paused process would stop the host's other jobs. |
| Split records to the process's share | Not built: a value cannot be split, and small records cost the servers more. |
| Refuse a record above the budget divided by the processes | Chosen. The error names the budget that would do. |

Two more causes of an excess were fixed with it. The margin covered the process's own previous record, and now covers the largest
that any process has announced. A compressed record kept its uncompressed pages while its batch was allocated.

## The rank's page faults and its extra copy

A write into new pages of the shared pool costs 0.86 to 0.90 CPU s/GB, the agent's mapping of them 0.16, and returning them 0.36.
`MADV_POPULATE_WRITE` gave 0.78 to 0.94, so the cost is the allocation and not the fault. Shared memory gets no huge pages by
default. Keeping the pages between checkpoints would take the memory from the model. Nothing changed.

The copy of compressed bytes into their batch also stays. Avoiding it needs a batch of the uncompressed size, and a pool that can free its end.

## The cost with random bits

At 39d0cf0, with the tmpfs command above and seven epochs, the probes took 78 of the ranks' 4,436 profile samples: 1.8%, or 0.011 s/GB.
Five alternating pairs on a busy machine wrote 1.05, 0.91, 1.15, 0.88 and 1.00 times the rate of `--no-compression`. They cannot
resolve the target of 3%, so the profile is the evidence that it is met.

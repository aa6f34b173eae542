# Every source of a coded salvage fetches every record

Status: open

- **Found by** the simulator, in 1 of 1,600 coded seeds: `--profile coded --seed 910564` at fcbb97f5 reports "no progress while writing after disjoint corruption".
- **Symptom:** all 70 replicas of an 8+2 container were damaged, on servers with 64 KiB of memory. The next commit waited for the salvages, and the phase's limit is 342 s.
  With a higher limit, the cluster is healthy after about 450 s, and the seed passes every other check.
- **Cause:** each of the k+2 sources of a salvage fetches k fragments of every record. If all members of a group salvage it, that is (k+2)² k fetches per record.
  The fetches of a server share 1/16 of its memory, so in this seed they ran one at a time, and 767 transfers that waited behind them timed out.
- **Tried:** a salvage after three failed sources, instead of all nine. 509 transfers still timed out, and the salvages ended no sooner.
- **A fix** would let one source send the intact keys, and ask the others only for the keys that it cannot read.
- **Test:** only the seed, which other changes will invalidate.
- **Again** in 1 of 600 new seeds: 7300245 at 1bd6a451 has the same code, memory and phase, and 1,615 transfers that timed out. Whether it recovers with a higher limit was not checked.

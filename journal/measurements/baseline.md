# Baseline

The tag `baseline` is commit 130431b, the first on which the main job ran:

```
epochstore-bench checkpoint --servers 12 --writers 2000 --writer-processes 50 --readers 30 \
    --epochs 5 --epoch-bytes 1000000000 --pattern tiles --seed 1 --json
```

It ended with `violation_count` 0, `min_copy_count` 3 and no abort. The figures are the median and
range of three runs with `--value-bytes 256` on an otherwise idle VM (32 AMD EPYC cores, one virtual
disk), built from 638b269, which adds only a document to the tag.

| Measure | Baseline |
|---|---|
| write rate, MB/s | 691 (646-775) |
| checkpoint time, s | 1.36 (1.15-1.42) |
| server CPU, s per user GB | 4.7 (4.6-5.2) |
| read p99, ms | 50 (44-84) |
| restart read rate, MB/s | 664 (618-688) |
| write amplification | 1.00 |
| peak server RSS, MB | 167 (167-170) |

On a shared, loaded machine, `scatter` and `keys` with 300 MB epochs showed its worst gaps: the
restart did not finish in 20 s, read p99 was 3.2 and 1.0 s, and space amplification was 1.41 and
1.85 after 20 s of aggregation.

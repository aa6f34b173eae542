# The final comparison of 0.9.0

## 0a80814b against 0.8.0 and Ceph

An idle 32-core AMD EPYC virtual machine ran three alternating rounds with the seeds 1, 2 and 3.
Every limited-link run had 0 violations and min_copy_count 3. Cells list seeds 1; 2; 3.

`compare_payloads.py PAYLOADS --seeds S --jobs 2 --epochs 2 --epoch-interval-seconds 1` (Ceph with --skip-restart). Two runs shared the machine at a time.

| Run | Checkpoint s: epoch 1, epoch 2 | Read p99, ms | Restart, s |
|---|---|---|---|
| 0.8.0 random | 10.73, 10.76; 10.71, 10.72; 10.77, 10.77 | 89; 111; 98 | 3.48; 3.50; 3.49 |
| 0.8.0 ocean | 7.22, 7.23; 7.23, 7.18; 7.22, 7.23 | 115; 79; 104 | 2.54; 2.41; 2.38 |
| three copies random | 10.76, 10.75; 10.73, 10.74; 10.79, 10.80 | 57; 52; 57 | 3.60; 3.50; 3.64 |
| three copies ocean | 7.24, 7.23; 7.22, 7.19; 7.25, 7.25 | 55; 49; 56 | 2.42; 2.43; 2.46 |
| 4+2 random | 5.69, 5.67; 5.58, 5.56; 5.71, 5.68 | 71; 91; 105 | 3.86; 3.84; 3.79 |
| 4+2 ocean | 3.93, 3.94; 3.90, 3.89; 3.95, 3.94 | 39; 44; 42 | 2.76; 2.73; 2.74 |
| 8+2 random | 5.02, 5.01; 4.93, 4.93; 5.05, 5.06 | 151; 82; 73 | 3.94; 3.85; 3.95 |
| 8+2 ocean | 3.69, 3.68; 3.65, 3.63; 3.73, 3.72 | 50; 63; 66 | 3.19; 3.11; 3.22 |
| ceph-blosc-zstd random | 22.42, 14.93; 17.15, 18.39; 17.49, 21.07 | 3020; 6340; 6550 | |
| ceph-blosc-zstd ocean | 9.16, 8.53; 9.23, 8.90; 16.09, 19.95 | 504; 690; 1240 | |
| ceph-blosc-zstd-4+2 random | 11.44, 10.98; 61.73, 14.98; 21.58, 13.51 | 2190; 6070; 4920 | |
| ceph-blosc-zstd-4+2 ocean | 6.60, 11.85; 14.18, 9.39; 8.66, 7.96 | 6340; 8830; 6170 | |
| ceph-blosc-zstd-2+1 random | 20.47, 14.80; 19.59, 18.97; 16.73, 27.13 | 7910; 11800; 19500 | |
| ceph-blosc-zstd-8+2 random | 15.14, 12.10; 16.25, 12.81; 16.35, 14.44 | 7320; 1780; 6280 | |

- Ceph varies widely. Against its best single epoch (random 10.98, ocean 6.60), 8+2 is 2.2 and 1.8 times as fast.
- A p99 is about the second slowest of 100 to 200 reads.
- Restart over three copies, medians: 4+2 1.07 (random), 1.13 (ocean); 8+2 1.09, 1.31. The target is 1.1.
- Checkpoint speed over three copies, medians: 4+2 1.90 (random), 1.84 (ocean); 8+2 2.14, 1.96. The targets are 1.8 and 2.1.

`real_size.py --runs random,ocean,restart,1600-connections` with the newer script and rank benchmark for both. All rank runs had 3 copies. CPU times are per GB of user data.

| Run | Seed round | memcpy GB/s | TCP | stored TCP | its receivers s/GB | write GB/s | % of TCP/3 | blocked, memcpys | first | rank s/GB | agent | servers | restart GB/s | restart s/GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.8.0 random | 1 |25.4|21.1|14.2|0.381|2.87|40.9|8.7|8.55|0.633|2.29|2.49|||
| | 2 |25.4|19.5|14.2|0.389|2.92|45.1|8.57|6.68|0.707|2.22|2.48|||
| | 3 |25.7|19.1|16.5|0.31|3.08|48.5|8.26|7.53|0.534|2.08|2.31|||
| now random | 1 |25.2|18|16|0.326|3.84|64|4.65|5.97|1.42|2.08|2.59|||
| | 2 |34|23.3|17.2|0.305|4.08|52.5|4.19|7.45|0.99|2.13|2.67|||
| | 3 |29.1|20.1|18.4|0.298|4.29|63.9|3.3|6.11|0.908|2.06|2.55|||
| 0.8.0 ocean | 1 |19.5|18.6|13.9|0.384|4.41|71.3|4.35|4.81|1.52|1.37|1.46|||
| | 2 |27.9|16.9|15.4|0.343|4.42|78.7|6.26|5.77|1.65|1.59|1.6|||
| | 3 |24.4|19.3|16.1|0.337|4.87|75.9|4.94|5.27|1.4|1.4|1.45|||
| now ocean | 1 |26.4|20|16|0.332|5.68|85.2|3.22|4.73|0.934|1.42|1.75|||
| | 2 |28.6|20.9|14.2|0.35|5.65|81.3|3.76|4.6|0.965|1.43|1.79|||
| | 3 |25.5|19.8|15.1|0.324|5.85|88.4|3.46|4.09|0.921|1.36|1.69|||
| 0.8.0 restart | 1 |28.4|17.5|14.9|0.326|3.21|55.1|7.86|7.86|1.81|1.69|3.32|6.19|2.96|
| | 2 |19.2|16.5|15.8|0.346|3.26|59.4|5.11|5.11|1.72|1.6|3.31|6.38|2.8|
| | 3 |21.2|23.6|14.8|0.32|3.5|44.5|5.31|5.31|1.48|1.42|2.96|7.18|2.49|
| now restart | 1 |28.6|19.2|13.1|0.326|3.73|58.3|6.79|6.79|0.84|1.45|3.41|9.52|2.34|
| | 2 |31.7|17.2|16.6|0.307|3.85|67.4|7.15|7.15|0.836|1.43|3.31|9.19|2.32|
| | 3 |28.4|18.4|16.5|0.322|3.81|62.1|6.52|6.52|0.857|1.44|3.29|9.33|2.28|

| 1600-connections | GB/s | s/GB | loop s/GB |
|---|---|---|---|
| 0.8.0 | 1.97; 1.96; 1.91 | not reported | 0.480; 0.484; 0.494 |
| now | 4.07; 4.03; 3.75 | 0.540; 0.517; 0.526 | 0.196; 0.197; 0.211 |

## 1d46ce80 against the first version, 130431b

Three alternating rounds on such a machine. Every `tiles` run had 0 violations and min_copy_count 3.

`epochstore-bench checkpoint --servers 12 --writers 2000 --writer-processes 50 --readers 30 --epochs 5 --epoch-bytes 1000000000 --pattern tiles --value-bytes 256 --seed S` (one real disk; the restart has cold caches and one server down)

| Run | Seed | Epochs, s | Write, MB/s | Commit median, ms | Read median; p99, ms | Restart, s | Server CPU, s/GB |
|---|---|---|---|---|---|---|---|
| first version | 1 | 1.92, 1.99, 2.49, 3.72, 3.30 | 372 | 40 | 10.4; 97 | 1.85 | 6.41 |
| | 2 | 1.34, 1.38, 1.96, 2.47, 1.52 | 578 | 23 | 6.3; 158 | 1.51 | 4.73 |
| | 3 | 1.24, 1.26, 2.36, 2.48, 2.23 | 522 | 27 | 6.5; 138 | 1.44 | 4.79 |
| now, three copies | 1 | 1.16, 1.09, 2.28, 3.04, 1.24 | 567 | 36 | 3.3; 66 | 0.63 | 4.47 |
| | 2 | 1.26, 1.03, 1.78, 4.48, 2.13 | 469 | 32 | 2.6; 52 | 0.53 | 3.32 |
| | 3 | 1.17, 1.17, 2.02, 2.42, 1.96 | 572 | 39 | 3.9; 49 | 0.61 | 3.14 |
| now, 8+2 | 1 | 0.62, 0.70, 0.60, 0.64, 0.67 | 1,540 | 112 | 6.2; 30 | 1.86 | 2.86 |
| | 2 | 0.57, 0.64, 0.68, 0.73, 0.63 | 1,550 | 86 | 6.0; 33 | 1.67 | 2.71 |
| | 3 | 0.69, 0.63, 0.62, 0.79, 0.65 | 1,480 | 92 | 6.6; 44 | 1.63 | 2.72 |

The three-way write rates overlap those of the first version. The 8+2 restart with a server down takes 2.7 times that of three copies (medians; target 1.8).

`real_size.py` at 1d46ce80. The 8+2 rows are `--runs random --servers 12 --container-option=--code=8+2`, without TLS; the other rows have the default server count.

| Run | Round | memcpy GB/s | TCP | stored TCP | its receivers s/GB | write GB/s | % of TCP/3 | blocked, memcpys | first | rank s/GB | agent | servers | restart GB/s | restart s/GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| random-tls | 1 |23.8|20.4|14.5|0.374|2.97|43.6|4.32|7.94|1.36|3.72|3.69|||
| | 2 |27.5|22.3|15.1|0.35|2.97|40|3.6|8.37|1.01|3.92|3.85|||
| | 3 |29.4|21|16.5|0.34|3.06|43.7|3.37|8.68|0.834|3.85|3.72|||
| ocean-tls | 1 |27.2|21.6|14.6|0.359|4|55.5|3.26|6.14|0.914|2.76|2.81|||
| | 2 |26.6|21.4|18.6|0.3|4.3|60.3|3.13|5.78|0.83|2.69|2.69|||
| | 3 |27.1|21.8|16.3|0.338|3.75|51.5|3.53|6.43|0.946|2.92|2.97|||
| restart-tls | 1 |28.7|20.5|15.8|0.317|3.09|45.1|8.19|8.19|0.774|2.77|4.24|7.18|2.82|
| | 2 |26.4|19.3|18.7|0.279|3.12|48.5|7.43|7.43|0.751|2.79|4.2|7.43|2.76|
| | 3 |20.9|15.6|15.4|0.323|2.78|53.4|6.78|6.78|0.837|3.05|4.67|6.71|3.04|
| random, 8+2 | 1 |28.3|20.4|15.2|0.361|6.27|92.2|4.49|4.17|1.06|0.936|1.22|||
| | 2 |25.9|20.7|16.3|0.347|7.21|104|3.58|3.45|1.05|0.869|1.15|||
| | 3 |33.3|19.1|14.5|0.37|6.22|97.9|5.3|4.77|1.12|0.947|1.22|||

1600-connections-tls: 2.47; 2.58; 2.34 GB/s, with 1.03; 0.994; 1.05 s/GB, of which the loop has 0.298; 0.256; 0.284.

On an earlier build, one server with 1,600 connections reached 5.65 GB/s at 0.44 s/GB in a run five times as long (`--bytes 100000000000`).

## Half the bytes per rank

With `--nominal-seconds 5` and random bits, at f28ddd00; the range of nine epochs in three runs. Ceph is steadier at this size, and 8+2 gains less.

| | Checkpoint, s |
|---|---|
| 0.8.0; three copies | 5.33 to 5.44; 5.34 to 5.44 |
| 4+2; 8+2 | 3.00 to 3.16; 2.78 to 2.94 |
| Ceph: three copies; 2+1 | 5.86 to 16.95; 4.41 to 8.57 |
| Ceph: 4+2; 8+2 | 4.72 to 12.6; 4.67 to 9.62 |

Against Ceph's fastest single epochs, 8+2 gains 2.0 (three copies) and only 1.5 (2+1) here.

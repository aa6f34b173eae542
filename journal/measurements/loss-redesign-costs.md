# What the redesigns of 0.9.0 cost the main job

Commit da85b6ae has `read_epoch`, witnesses, the name digest, index copies, encryption and the leader's admission queue. It ran alternately with 0.8.0
(dab1cc62), three times each, on an otherwise idle 32-core AMD EPYC virtual machine, with data in tmpfs and a new seed per loopback run. The benchmark verified every read.

| Run | Figure | 0.8.0 | da85b6ae |
|---|---|---|---|
| `tiles`, 1 GB, 2,000 ranks, 12 servers on loopback | median checkpoint, s | 0.686, 0.413, 0.401 | 0.432, 0.433, 0.421 |
| | restart, s | 0.369, 0.343, 0.363 | 0.394, 0.348, 0.386 |
| | write amplification | 1.005 | 1.006 |
| `keys`, 100 MB, the same shape | median checkpoint, s | 0.235, 0.227, 0.229 | 0.240, 0.222, 0.254 |
| | write amplification | 1.055 | **1.109, 1.125, 1.109** |
| `limited_links.py --fields 100 --nominal-seconds 3`, encrypted in da85b6ae | median checkpoint, s | 3.278, 3.276, 3.282 | 3.281, 3.284, 3.288 |
| | launch of 600 processes, s | 0.191, 0.194, 0.194 | **0.217, 0.217, 0.254** |
| | restart, s | 1.191, 1.183, 1.212 | 1.188, 1.197, 1.206 |
| | write amplification | 1.015 | 1.024 |

Limited links show no change in the checkpoint time. On loopback, `tiles` takes about 5% longer than in the two undisturbed runs of 0.8.0; the cause was not isolated.
The [index copies](../design/index-copies.md#cost) explain the write amplification. A launch takes 23 to 60 ms longer; it now includes the [TLS handshakes](../design/encryption.md).

`epochstore-bench ensemble --servers 1200 --jobs 200` had not finished when a limit of 150 s ended its one run on that machine.

# Encrypting connections

**Problem.** Frames had neither encryption nor a MAC. The handshake was a protocol of our own, and anyone on the path could relay it and then inject frames.

## Library

| Option | Result |
|---|---|
| Debian 12's OpenSSL 3.0 | AES-128-GCM runs at 2.7 GB/s on the loaded test machine, since it lacks the AVX-512 code. Its static library reads the system's configuration and registers an exit handler. |
| OpenSSL 3.5 from Debian 13's source | **Chosen.** The cipher takes about 0.12 s/GB on the same machine. The build takes three CPU minutes once, and omits configuration, modules and exit handlers. |
| Mbed TLS, BoringSSL | Debian 12 has Mbed TLS 2.28, without TLS 1.3. BoringSSL is packaged only for Android's tools. Not tried. |
| Kernel TLS | It would save two copies. The test kernel lacks it, so it could not be tested. |
| Our own records under TLS's keys | It would save the same copies, but is a cryptographic protocol of our own. Rejected. |

## Handshake

OpenSSL offers one pre-shared key per handshake, but during a rotation each end has two secrets, and only one may be common. An alert also cannot name a
version mismatch, and clients of 0.8.0 expect a fixed-size answer. The plaintext greetings therefore stay, without their MACs. The acceptor lists its secrets' ids,
which costs one round trip. Both greetings are part of the pre-shared key, which authenticates the principal, the versions and the protection.

Loopback connections drop TLS after the handshake, so tests with thousands of servers on one machine keep their memory and CPU use.

| 15,000 loopback connections, on a loaded machine | User CPU per connection, both ends | Memory per connection at the node |
|---|---|---|
| 0.8.0 | 0.06 ms | 1.6 KB |
| TLS handshake, then plain frames | 0.69 ms | 2.5 KB |
| TLS throughout | 0.70 ms | 22.6 KB |

X25519 is about a third of that time. It stays, because a leaked key must not open recorded traffic.

## Data path

A socket encrypts up to 256 KiB at a time, and only once the kernel has taken the earlier ciphertext. Small parts share a record. The receiver reads
256 KiB at a time, and OpenSSL copies each record once before and once after decrypting it. In a profile of a server, the cipher had 8.5% of all samples and those copies 7.7%.

The table compares the commits before and after the change, in three alternating runs each, on an otherwise idle 32-core AMD EPYC virtual machine.

| | Without TLS | With TLS |
|---|---|---|
| checkpoint of 600 processes on 12 servers with 200 Mbit/s links, s | 5.42, 5.42, 5.42 | 5.42, 5.43, 5.42 |
| launch of 6,000 processes on 30 hosts, s | 1.41, 1.15, 1.17 | 1.28, 1.20, 1.40 |
| their first checkpoint, which opens all connections, s | 3.68, 3.51, 3.52 | 3.64, 3.81, 3.81 |
| their restart, s | 1.65, 1.49, 1.39 | 1.74, 1.67, 1.65 |
| one server's CPU with 16 connections, s/GB | 0.21, 0.22, 0.19 | 0.66, 0.63, 0.60 |
| the same with 1,024 connections | 0.45, 0.48, 0.47 | 0.99, 0.97, 0.93 |
| plain loopback after a TLS handshake, 16 connections | | 0.25, 0.20, 0.20 |

All 30 hosts share the 32 cores, so their handshakes add up: the first checkpoint's median is 8% longer. The cipher's own cost on that machine was not measured.
One connection per host and server, and decryption off the server's main thread, are the next steps.

**Traps**
- OpenSSL never updates its keys by itself, and AES-GCM allows only about 380 GB per key. A server's connection passes that within days.
- Up to 16 KiB of a payload can wait inside OpenSSL, so the socket's low-water mark must not count them.
- The first record of a write hides its header until 16 KiB have arrived. An incomplete record therefore triggers liveness frames too.
- A process at its address space limit could not connect, and its call hung, because OpenSSL's allocations bypassed the library's memory reserve.
- OpenSSL has no fork handlers. A lock around handshakes keeps a forked child from inheriting a held lock. A first version also took it for each
  record, which all of an agent's threads would have contended for.

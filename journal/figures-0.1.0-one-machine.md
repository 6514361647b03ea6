# Figures of release 0.1.0 on one machine

This was the performance page of release 0.1.0, with the targets of that time. [Performance](../docs/performance.md) has the current figures.

All runs use a 32-core AMD EPYC virtual machine on a shared host, loopback, one disk, mutual TLS, fsync and encryption.
Unless stated: nine servers at b=2, 64 clients, 100,000 keys of 2 KB, Zipf 0.99, ten reads per write. Every answer and every key's
history is checked. Latency runs from the scheduled arrival, and CPU includes the clients. The load process runs with
`GOGC=400` and `GOMAXPROCS=16`. Other tenants of the host move the figures by up to a factor of two, and the p99 by more,
so compare only within one table.

| Case | Target | Measured | |
|---|---|---|---|
| Peak operations/s | 4x etcd | 2.2x | Missed |
| CPU per operation at the peak | 1/4 of etcd | 1/2.2 | Missed |
| Read p99 at 33,000/s | 1/10 of etcd | 1/6.7 | Missed |
| Write p99 at 33,000/s | 1/10 of etcd | 1/2.5 | Missed |
| Read p99 with two servers lying | 1.25x healthy | 0.97x to 1.17x for ten behaviors; 1.27x for `silent` | Met but for one |
| Read p99 with two servers paused | 1.25x healthy | 1.32x | Missed |
| Read p99.9 in the second of a pause or kill, at 70% of the peak | 2x healthy | 0.7x at 40% of the peak. At 70% the load process drops arrivals, also without a fault. | Not established |
| Read p99 of idle workstations, two servers faulty | 1.2x the fifth-nearest round trip | 1.31x | Missed |
| 200 writers on one record | 2x etcd's writes/s; none starves | 0.48x; the slowest writer completes 90% as many as the fastest | Missed; met |
| Reads of that record | 3 rounds at p99; none fails | 3; none fails | Met |
| Twice the peak offered | 80% of the peak succeeds; bounded memory | 65%; servers stay at 126 MiB | Missed; met for servers |

## Against etcd

etcd 3.7.4 has five members and [its fastest settings](../comparison/etcd/README.md), which give it a third more throughput than Go's defaults.
The systems ran alternately at commit 072a517; each cell lists the three runs, with the median in bold.

```sh
go -C comparison/etcd run . --set duration=6s --set processors=16
```

| | maskstore | etcd |
|---|---|---|
| Peak, 8,192 outstanding: thousand operations/s | 205, **218**, 226 | 78, **98**, 99 |
| CPU per operation, µs | 119, 112, **113** | 275, 246, **249** |
| At 33,000/s: read p50, ms | **1.07**, 1.19, 0.78 | **16.7**, 17.1, 11.3 |
| Read p99, ms | **5.6**, 6.0, 4.0 | **37.6**, 39.0, 26.5 |
| Write p99, ms | 11.7, **11.2**, 7.3 | **27.5**, 29.5, 19.6 |
| 200 writers and 200 readers on one record: writes/s | **6,705**, 6,490, 7,306 | 12,896, **13,922**, 15,604 |
| Read p99 there, ms | **34.6**, 36.9, 31.4 | 46.7, 43.8, **44.8** |

[An earlier series](etcd-tuning.md#the-first-comparison) on a more contended host was slower for both.

## Under faults

Three runs of each case, at commit 41e4fc3, on a quieter host than the comparison's:

```sh
go build -o bin/ ./cmd/... && DURATION=4s scripts/measure-targets open-loop two-paused lying-forge idle
```

| Case, at 33,000/s | Read p99, ms | Median over the healthy one |
|---|---|---|
| `open-loop` (healthy; six runs) | 2.71, 2.55, 2.25, 2.46, 2.27, 2.14 | |
| `two-paused` | 3.89, 3.13, 2.50 | 1.32 |
| `lying-forge` | 2.69, 2.57, 2.39 | 1.09 |
| `lying-stale` | 2.42, 2.25, 2.45 | 1.02 |
| `lying-inflate` | 2.49, 3.25, 2.36 | 1.05 |
| `lying-equivocate` | 2.58, 2.39, 2.48 | 1.05 |
| `lying-false-commit` | 2.60, 2.37, 2.59 | 1.09 |
| `lying-wrong-record` | 2.40, 2.40, 2.21 | 1.01 |
| `lying-not-found` | 2.38, 2.34, 2.49 | 1.00 |
| `lying-withhold-value` | 2.30, 2.24, 2.43 | 0.97 |
| `lying-silent` | 2.67, 3.01, 3.02 | 1.27 |
| `lying-slow` | 2.68, 2.68, 2.63 | 1.13 |
| `lying-garbage` | 2.77, 2.81, 2.50 | 1.17 |

With two servers silent, a read that meets a write needs every remaining server, and so waits for the slowest.

| Other cases | Three runs |
|---|---|
| `idle`: 1,000 clients, 800 operations/s in all, 2 to 30 ms, one forger and one pause. Read p99, ms | 37.0, 36.6, 37.0, against a network limit of 28.2. Reads that meet a write take a second round. |
| `hot-record-lying`: writes/s; writes of the slowest and fastest writer | 8,568, 8,520, 7,436; 163 to 180, 162 to 180, 142 to 156 |
| `peak healthy-40`: read p99.9, ms (this and the following rows at 13e0c75) | 57, 49, 72 |
| `peak onset-40`: read p99.9 in the second of a pause; of a kill | 40, 43, 40; 28, 40, 37 |
| `peak healthy-70`: arrivals dropped, warm-up included | 63,978, 90,605, 119,576 |
| `peak onset-70`: read p99.9 in the second of a pause; of a kill | 80, 107, 63; timeout, 489, 67. About 130,000 arrivals were dropped in each run. |
| `peak overload`: share of the peak that succeeds | 60%, 65%, 72%. The load process, with 131,072 waiting calls and the history, reached 8.4 to 10.2 GiB. |

## Other sizes

Closed loop, in the same series as the fault cases.

| Case | Operations/s | CPU per operation, µs |
|---|---|---|
| `peak` | 222,873, 261,017, 262,944 | 117, 101, 100 |
| `peak-b3` (13 servers) | 169,636, 172,366, 138,084 | 154, 152, 175 |
| `100B` | 309,992, 319,740, 242,133 | 85, 83, 98 |
| `64KB` (4,000 keys, 512 outstanding) | 20,218, 19,531, 17,382 | 1,278, 1,329, 1,370 |
| `4MiB` (64 keys, 64 outstanding) | 256, 241, 203 | 82,700, 84,800, 93,700 |

## Distance from the limit

The limits are estimates from unit costs: an [exchange](../docs/wire-protocol.md) of 2 KB costs 5 µs in a batch of 64 and 33 µs alone, and one without a value about
1 µs in a batch. Hashing takes about 2 µs, sealing 6, opening 4, a log read 5 and a synced append 18.

| Case | Limit | Measured | What is in between |
|---|---|---|---|
| Peak | 20 µs a read and 240 µs a write, so 40 µs an operation and 800,000/s | 2.5 times that CPU | A third of the reads meet a write and ask all nine. Batches are far below 64. Every reply finds its operation out of the cache. |
| 33,000/s, healthy or faulty | 7 unbatched exchanges, so 230 µs an operation | 620 µs: 20 of the 32 cores | Loopback TCP and thread wake-ups in the kernel. The tail is scheduling delay and, for writes, the seventh fsync on one disk. |
| One record | 400 clients cannot batch. A write is 23 messages and a contended read about 20, so 700 µs an operation. | 1,400 µs | Long pending lists, and write-backs. etcd's leader needs one exchange per operation. |
| 64 KB and 4 MiB | The peak's 40 µs for each 2 KB: 1.3 and 82 ms | About the same | Copying, hashing and encryption. The limit is generous here, since it includes per-message costs. |
| b=3 | 13/9 of the writes and 7/5 of the reads' messages: 52 µs | 3 times that | As at the peak |

[The journal](baseline.md) compares this with the first working commit, and has each change's own gain.

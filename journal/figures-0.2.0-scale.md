# The contract at 0.2.0

Single runs on a development build, by [the manual's method](figures-0.3.0-scale.md#hardware-and-method). The hosts took up to 37% of the machines' CPU time.

## The contract

| Machines | Cores each | Run |
|---|---|---|
| 60 | 6 | One site each: 4 servers with `GOMAXPROCS=2` |
| 60 | 4 | 667 workstations each, in two processes. Each has its own certificate, socket and state directory. |
| 2 | 4 | One repair agent each |

The cluster has b=2, n=10 and 8 million records of 2 KB on average. Keys are Zipf-distributed, 1 operation in 11 is a write, and every 20 s 200 writers share one record.

### Two sites forge replies

`contract-two-sites-lying.toml --set duration=90s`. None of 4.2 million operations failed, and the history is linearizable.

| Records | Read p50 | Read p99 | Over the network limit's p99 | Reads with a second round | Write p99 |
|---|---|---|---|---|---|
| All | 15.7 | **47.5** | 1.58x | 0.17% | 94 |
| In groups with a liar | 16.0 | 46.4 | 1.51x | 0.11% | 92 |
| The hottest | 27.2 | 58.2 | 2.21x | 0.94% | 110 |

![Latency over time while two sites forge](images/two-sites-lying-0.2.0.svg)

The correct servers used 58 cores in all, and at most 128 MiB and 149 file descriptors each. The workstations used 58 cores, and sent 99.997% of their requests as datagrams.
The load processes started the slowest 1% of operations over 4 ms late, which the latencies include.

The workstations already had the current map. In an earlier run they all had to fetch it, and **1.5 million operations failed**.
A client that meets a new map opens a TLS connection to every member that refused it, so a membership change under this load may do the same.

### Power loss

`contract-power-loss.toml --set warmup=10s --set duration=65s --set faults.0.at=25s`. Every server machine lost its processes and its unsynced writes, and its servers were started 11 s later.
Every written key was read back: no acknowledged write was lost, and no record was undecided.

No operation succeeded for 15 s. The median read took 36 ms about 7 s after the start. **But about a quarter of the operations still failed when the load ended, 37 s after the start.**
Load processes were then saturated, with up to 18,864 open file descriptors each. Whether separate workstations would fall back to TLS in the same way is not known.

![Latency over time around a power loss](images/power-loss-0.2.0.svg)

## Hot records and congestion

These single runs of 0.2.0 are [the wide-area scenarios](../docs/harness.md), shortened to about 25 s: twelve servers with links of 100 Mbit/s, and n=9.

| Scenario | Target | 2 cores per server | 6 cores |
|---|---|---|---|
| `pause-3s`: until the read p99 is within 1.25x of its earlier value | 3 s | **6 to 7 s** | 3 s |
| `pause-30s` | 3 s | **10 s** | **4 s** |
| `bandwidth`; its reference included the fault's first second | 3 s | **4 s** | 2 s |
| `crashed-writers`; later seconds exceeded 1.25x again | 3 s | 1 s | 1 s |
| The hot record's read p99 over the network limit, in several runs | 1.25x | **2.7 to 4.1x** | **1.7 to 2.4x** |
| `surge`: other records' read p99 during the burst, over that without it | 1.5x | 1.39x | 1.12x |

No operation failed in `pause-3s` or `surge`. [wide-area-tuning.md](wide-area-tuning.md) has the alternatives and the network's own tail.

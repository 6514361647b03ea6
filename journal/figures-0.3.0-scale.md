# Figures of release 0.3.0 on separate machines

These were moved out of [the manual](../docs/scale.md) unchanged. They are of builds of release 0.3.0, which has no ballots, unless another is named. [Each run's build](fleet-events.md) is listed separately.

## Hardware and method

The machines are virtual, with 4 GiB of memory per core, on shared hosts.
They are spread evenly over four regions, with an MTU of 1,500 and an emulated round trip of 2 ms within a region and 8 to 30 ms between two.
Tunnels join them, and use more than one core of a busy machine, so the network is slower and less even than a real one.

The commands are those of the harness's [distributed mode](../docs/harness.md#distributed-mode). Latencies are in milliseconds, from the scheduled arrival.
The **network limit** of a read is the round trip to the fifth-nearest correct member of its group.

## The contract

The cluster has 240 servers, b=2 and n=10. Records have 2 KB on average. Keys are Zipf-distributed, 1 operation in 11 is a write, and every 20 s 200 writers share one record.
Each workstation has its own certificate, socket and state directory. Every history below is linearizable.

| Size | Server machines | Load machines | Workstations | Operations/s | Records |
|---|---|---|---|---|---|
| Full | 60 of 5 cores, one site each | 60 of 4 cores | 40,000 | 33,000 | 8 million |
| One fifth | 12 of 6 cores, one site each | 12 of 4 cores | 8,000 | 6,600 | 1.6 million |

### Operator actions

No operation of an unrevoked workstation failed. The figures are the read p99 of the run's worst second.

| Scenario | Measured time | Full size, one run | One fifth, three runs |
|---|---|---|---|
| `contract-quarantine`: a site forges, and is quarantined. The command takes three minutes. | 240 s; 215 s | 141 | 91, 105, 118 |
| `contract-key-activate` | 25 s | 81 | 51, 61, 64 |
| `contract-renew`: every server gets a new certificate. | 35 s | 38 | 33, 35, 36 |

Over the whole quarantine at full size, the read p99 was 39.5, against a network limit of 22.5, and the workstations' write p99 was 77.
The correct servers used 57 cores in all, and at most 172 MiB and 49 file descriptors each. At one fifth, the catch-up made servers delay the bursts' writers by 400 ms.

![Latency over time during a quarantine](contract-quarantine.svg)

### Faults, starts and upgrades

One run each, at one fifth, unless the row says otherwise. Operations failed only where stated.

| Scenario | Result |
|---|---|
| `contract-two-sites-lying`, 40 s | Read p99 31.8; write p99 65 |
| `contract-hot-record`, 40 s | Read p99 39.0 for that record and 24.6 for the others; write p99 64. Release 0.2.0, just before on the same machines: 42.8, 24.8 and 68. |
| `contract-loss`, 40 s: 1% loss, and two sites paused | Read p99 42.3; write p99 139 |
| `contract-udp-blocked`, 50 s: a tenth lose every datagram. | The read p99 is 3.0 s at first, 70 after 6 s, and 33.0 in the median second after 27 s. The write p99 after 5 s is 90. Release 0.2.0: 1.8 s, 77, 33.1 and 96. |
| `contract-power-loss` | Operations fail until the servers start. Latency is normal 9 s later, and no write is lost. |
| `contract-upgrade`, from 0.2.0 | The worst second has a read p99 of 46 while the servers upgrade, and 582 while the workstations do. |
| `contract-start`: all start within a minute, after 13 days. | Read p99 33.8 |
| `contract-start-no-cookies`: all start within five minutes. | Read p99 44.9, with 1.9 million handshakes |
| `contract-start-at-once`, without cookies | The handshakes saturate the load machines. **A sixth of the 190 s of operations fail,** the last after 112 s. Latency is normal after 123 s. |

## Hot records and congestion

These are [the wide-area scenarios](../docs/harness.md), shortened to 15 to 44 measured seconds: twelve servers with links of 100 Mbit/s, and n=9.
One record gets 1,800 reads and 180 writes a second. Its servers' tunnels take about one core each. Every history is linearizable, and misses are bold.

| Seconds from the fault's end to the first second whose read p99 is within 1.25x of its earlier value | Target | 2 cores per server, three runs | 4 cores, one run |
|---|---|---|---|
| `pause-3s`: three of the record's servers | 3 | 1, 1, 2 | |
| `pause-30s` | 3 | **5**, **4**, 3 | **6**; the third second has 1.27x |
| `bandwidth`: 20 Mbit/s for 10 s | 3 | **Over 7**, **5**, **4** | 2 |
| `crashed-writers` | 3 | 0, 1, 0 | |

In each run of `pause-30s` and `bandwidth`, the read p99 of the fourth second is at most 101 ms. Operations fail only in those two, and only if they arrive over 6 s before the fault's end.

A hot record's **network limit** is the round trip to its seventh-nearest correct member. It is measured as the p99 of a bare UDP probe beside the load,
and as the median over the load machines, but counts as at most 37 ms.

| The hot record's reads | 2 cores per server, three runs | 4 cores, one run |
|---|---|---|
| `hot`: p99 | 45.5, 58.6, 49.7 | 36.0 |
| The probe's p99 | 36.4, 37.9, 32.4 | 34.4 |
| Ratio to the limit; the target is 1.25 | 1.25, **1.58**, **1.53** | 1.05 |
| Ratio to the emulated round trip of 22 ms | 2.1, 2.7, 2.3 | 1.6 |
| Second rounds | 1.5%, 1.9%, 1.7% | 1.3% |
| `two-lying`: p99 | 106, 273, 94 | 85 |
| The probe's p99 | 57, 68, 55 | 63 |
| Ratio to the limit; the target is 1.25 | **2.9**, **7.4**, **2.5** | **2.3** |
| Ratio to the emulated round trip of 30 ms | 3.5, 9.1, 3.1 | 2.8 |
| Second rounds | 14%, 19%, 13% | 6% |

With two liars a read needs all seven other members, so it waits for every stall of their hosts. The probe alone then exceeds the target of 46 ms.

In `surge`, 200 more writers share the record for 5 s. No operation failed in three runs on 2 cores. Other records' read p99 was 1.16, 1.28 and 1.32 times
that without the burst, against a target of 1.5. The record's own read p99 was 1.2 to 1.4 s meanwhile.

The journal has the profiles and alternatives for [recovery](recovery-of-a-hot-record.md) and for [latency](latency-of-a-hot-record.md).

# Where the time of a request goes

**This is not the full size.** It is one machine of 32 cores (AMD EPYC, virtual), with the contract's 240 servers, 60 sites and round trips of 2 to 30 ms.
It has 4,000 of the 40,000 workstations, 6,600 of the 33,000 operations a second, and 50,000 of the 8 million records. No cluster of machines was used.
[The last full-size run](../docs/scale.md#the-contract) has no such breakdown.

The command is `maskstore-harness run scenarios/contract-one-machine.toml`: two sites forge, one server pauses for 20 s, and 200 writers burst.
It ran three times for 40 s, alternating with cde44df9, after the fixes of the write protocol and before those of the archive and the congestion window. Every history was linearizable.

| | Limit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Read, median; p99 (ms) | 15.1; 24.5 | 18.5; 53 | 30.3; 18,550 | 18.5; 50 |
| Their ratios to the limit | | 1.2; 2.2 | 2.0; 755 | 1.2; 2.0 |
| Edit, median; p99 (ms) | Not measured | 56; 161 | 78; 10,000 | 56; 157 |
| Read p99 of hot records; of groups with a faulty member | | 55; 55 | 18,683; 18,264 | 52; 52 |
| Reads with a second round | | 0.29% | 6.8% | 0.31% |
| Wait of the load generator for a core, median; p99 (ms) | 0 | 0.1; 10 | 0.9; 9,844 | 0.1; 10 |
| Failed operations | 0 | 0 | 14,524 | 0 |
| Cores: computing in the programs | | 43% | 46% | 44% |
| In the kernel, including the network's interrupts | | 40% | 38% | 40% |
| Waiting for the disk | | 1.9% | 2.6% | 1.9% |
| Idle | | 14% | 11% | 13% |
| Stolen by the host | | 0.1% | 3.1% | 0.1% |
| Cores of the servers; of the load and its emulated network | | 14.7; 10.7 | 14.7; 10.9 | 14.8; 10.7 |
| cde44df9: read p99 (ms); stolen time | | 17,474; 2.9% | 699; 0.6% | 809; 0.2% |

The **limit** of a read is the emulated round trip to the fifth nearest correct member, which the harness computes for each read. The shares of the cores are those of `/proc/stat` over 30 s, from the first fault on.
The kernel's share was not divided further, so it is only an upper bound of the time for sending.

- **A typical read waits for the network:** 15 of its 18.5 ms.
- **The slowest 1% probably wait for a core.** Under 1% of the reads need a second round, and hot records and faulty groups are within 4% of the rest. The machine is 86% busy, and the generator's own wait has a p99 of 10 ms.
  No request was traced, so this is an inference.
- **The machine is at its limit.** Both runs in which the host stole about 3% collapsed, one of each commit.
- A server spends 2.2 ms of CPU time for each operation of the cluster here, because 240 processes share the cores and get no batches.

So this size shows the machine more than the design. Before any work on speed, repeat the table on separate machines with dedicated cores.

## What the fixes of the write protocol cost

`mass-casualty.toml` followed each of those runs. Its read p99 was 32.9, 32.1 and 32.1 ms, against 31.4, 31.3 and 31.8 ms for cde44df9. The write p99 was 168 ms in all six.

## What all fixes up to 6a615427 cost

These are three alternated runs of `mass-casualty.toml` and `scripts/measure-bulk 100000`, on an otherwise idle machine of 32 cores. The host withheld 1 to 27 s of CPU time in each run.
They measure the fixes together, and none by itself.

| | cde44df9 | 6a615427 |
|---|---|---|
| `mass-casualty`, read p99 (ms) | 44.6, 32.0, 36.6 | 32.1, 31.3, 32.0 |
| Its write p99 (ms) | 181, 168, 171 | 168, 169, 169 |
| First import (records/s) | 10,800, 11,800, 13,300 | 9,200, 10,100, 9,700 |
| The same import again | 24,500, 27,800, 30,000 | 21,900, 25,200, 23,000 |
| Export | 34,200, 33,300, 36,900 | 24,900, 28,200, 25,800 |
| Restore | 27,700, 28,500, 30,500 | 18,500, 22,000, 18,900 |

The hot record is no slower. By the medians, **import has lost 18%, export 25% and restore 34%.** Nobody has traced which fix costs how much.

## What all fixes of release 0.7.0 cost

The method is the same. The host withheld 1 to 14 s of CPU time in each run.

| | cde44df9 | 4e83b03d |
|---|---|---|
| `mass-casualty`, read p99 (ms) | 33.9, 31.5, 32.4 | 31.8, 33.3, 31.6 |
| Its write p99 (ms) | 175, 167, 169 | 168, 170, 169 |
| First import (records/s) | 11,900, 12,500, 13,400 | 9,800, 9,500, 9,900 |
| The same import again | 27,200, 27,600, 30,200 | 18,200, 18,400, 19,200 |
| Export | 33,800, 34,800, 37,200 | 27,500, 26,600, 27,500 |
| Restore | 29,600, 29,100, 29,800 | 20,400, 20,700, 21,900 |

By the medians, a first import has lost 22%, a repeated one 33%, export 21% and restore 30%.

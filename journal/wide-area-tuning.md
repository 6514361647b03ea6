# Tuning hot reads on separate machines

Twelve servers in four regions, n=9, 100 Mbit/s. All figures are single runs of about 25 s, on hosts that took 5 to 37% of the CPU time.
A 2-core server machine was 75 to 85% busy, mostly with its tunnel. [The figures of 0.2.0](figures-0.2.0-scale.md#hot-records-and-congestion) have the results.

Pages alone, over TLS at 3b44f82, ended the collapse after a pause of 3 s: nothing failed, and latency was normal after 3 to 4 s. The hot record's read p99 was 73 to 89 ms.

## Who sends the value of a pending version

A follow-up decides a read in one round only if the reader already has the value.

| Members that send it | Hot record's read p99, ms |
|---|---|
| All | 203 |
| None, with an early Fetch | 101 |
| **The x-th nearest and the next** | 67 |

Second rounds fell from 58% of the hot record's reads to between 1 and 6%.

## When a server delays a hot record's Queries

| Rule | Result |
|---|---|
| Requests queue for 5 ms | Ordinary jitter kept it on: the hot record's write p50 was 114 to 311 ms instead of 55. |
| For 15 ms | Other records' read p99 rose 1.85x in a burst. |
| **For 5 ms, and the record has over 333 writes a second** | 1.39x |

## Retransmission and congestion

A margin of 5 ms over the mean round trip repeated 11% of the messages, and **20 ms** repeated 3.6%. Without a hot record the read p99 was then 29.5 ms (1.18x the limit), and the write p99 65 ms.

Moving congested routes to TLS lengthened the recovery from a 3 s pause, from 5 s to 6 or 7. It stayed, because `scenarios/congestion.toml` needs it.
[A later limit](handshake-storms.md) on those moves was not measured on these machines.

With two liars, the hot read p99 was 55 ms on 6 cores, but 4,290 ms on 2, where two operations failed. The likely cause is that every client opened connections to accuse the liars.
Idle clients now accuse in their map polls (8710f9b). That was not measured again here; the contract run with eight liars had 0.003% of its requests on TLS.

## The limit

The target for the hot record is 1.25 times the fifth-nearest round trip, or 26 ms. A read that meets a write needs q=7 holders or a Commit.
A bare UDP echo under the same load had a p99, for its seventh reply, of 36 to 47 ms on 2 cores and 23 to 36 ms on 6.
So these machines cannot show the target on 2 cores. The reads took 57 to 84 and 34 to 48 ms, and that remaining gap has not been profiled.

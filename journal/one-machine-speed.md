# A hot record, overload and oversized replies on one machine

Unless marked as noisy, figures are from an otherwise idle 32-core virtual machine, with nine servers and `--set processors=16`.
Runs last 1.5 to 4 s, and the host is shared: the peak of 0.1.0 itself ranged from 172,000 to 238,000 operations/s.
Differences below 10% are therefore not established.

## The hot record

With pages, `scenarios/hot-record.toml` needed 4 rounds at the p99 instead of 3, and its read p99 rose from 28 ms to between 66 and 109.

My first guess was that follow-ups flooded the servers. Disabling them in bursts changed nothing, because local round trips are too short for them anyway.
Each row below adds one change to the row above it, and has three runs over datagrams.

| Change | Operations/s | Reads with 3 or more rounds | Verdict |
|---|---|---|---|
| None | 10,545; 13,085; 14,425 | 10.6; 9.1; 4.8% | |
| No follow-ups above 12 pending versions | 11,129; 8,293; 14,411 | 7.7; 7.1; 7.9% | No gain here. Kept for clients whose round trips exceed 2 ms, which would wait for them in vain. |
| Fetch the bound when pages are truncated, and page only if that fails | 13,989; 10,328; 15,071 | 3.8; 3.4; 3.1% | The Fetch is kept. |
| Send one in eight superseded Commits | 15,119; 9,768; 15,115 | 3.4; 4.1; 3.1% | Kept: 8, 12 and 3% less CPU per operation. |
| Query x+b members | 15,728; 12,027; 15,558 | 2.2; 3.8; 2.4% | Within the noise. Rejected. |
| Read from x+b members | 13,801; 10,937; 13,819 | 48; 42; 46% | Rejected. |

Paging beside that Fetch gave 14,409, 11,170 and 14,837, against the fourth row. It is kept, because a read among abandoned writes then loses no round.
Planning every local read like a saturated one, with one value, left the throughput unchanged and gave about 45% of the reads a third round.

A trace of the slowest reads (noisy) then showed the cause of the tail. They had all nine replies, and sent their first write-back after 120 to 730 ms.
The tick that starts a second round was charged to the retry budget, which a hot record exhausts, and a refused tick waits for 100 ms.
A plan that has asked the whole group is now budgeted only from its first retry.

| Version | Operations/s | Writes/s | Read p99, ms | Rounds p99 |
|---|---|---|---|---|
| 0.1.0 | 18,226; 19,916; 18,428 | 6,716; 7,482; 6,802 | 33; 31; 31 | 3 |
| bd57b57, datagrams | 15,526; 14,876; 11,918 | 7,158; 6,924; 5,557 | 51; 63; 92 | 3 |
| bd57b57, `clients.tls_only=1`, one run | 19,004 | 9,122 | 36 | 3 |

The remaining distance thus seems to belong to the datagram path. The load process is the bottleneck, and 40% of its time is in system calls (noisy).
AwaitCommit and piggybacked Commits were not built. AwaitCommit would replace about five Stores by three small requests in a read of 15.
Omitting superseded Commits saves most of what piggybacking would, and also helps writers that have no next request.

## Overload

At five times the peak, 39% of the peak succeeded behind a queue, and 60% without one.

**With a queue** the cost was in the load generator (noisy profile): a context and timer for each arrival took 17% of the process, channel
operations 12%, and formatting errors 5%. The client's own share of a refusal is mostly the HMAC of the key, at 6%. Arrivals of one millisecond now share a context, a caller
takes the head of the queue itself, and errors are wrapped without formatting. Expired arrivals now reach the client; the generator used to drop them.
Three runs gave 90, 90 and 98%, in at most 2.4 GiB. At twice the peak, one run with a queue gave 100%, and two without gave 100 and 110%.

**Without a queue** each of 64 clients filled its 512 slots, four times the concurrency of the peak. One run each gave 54% with 512 slots and 90% with 128.
A fixed 128 would limit a client to 4,300 operations/s at a round trip of 30 ms, so it applies only while requests queue for 10 ms.
Three runs of 4 s then gave 92, 112 and 106%, in at most 3.6 GiB. More reads share a job than at the peak, which allows over 100%.
One run of 2 s gave 11%, with two thirds of the load process's cores idle. It did not recur in six runs, and its cause is unknown.

## Oversized replies

`large-values` raised the read p99 to 16 to 36 times that with the servers stopped. A reply that arrived after its read had ended was never seen as proof.

- The Peer now checks each reply against its request, whether or not a read still waits.
- A server that redirects a datagram request to TLS, although the reply must fit, is proven to lie, and no connection is opened.
- A connection refuses a frame at its header. Taking the limit over all its requests so far still gave 26 to 82 times (noisy), because one map exchange allows
  any size. The limit now restarts whenever no request is unanswered. A server can keep it high by withholding a reply, and is then caught after one transfer.

Together they give 1.03 to 1.06 times in one comparison, for busy and idle clients with 2 KB and 64 KB.

## 33,000 operations/s and the peak

| Variant | CPU per operation, µs | Read p99, ms | Write p99, ms | Verdict |
|---|---|---|---|---|
| 0.1.0 | 626; 622; 614 | 4.2; 4.1; 4.2 | 8.6; 7.9; 8.5 | |
| Wide-area plans on local links, one run | 697 | 18.4 | 26.1 | |
| Local clients plan like saturated ones, one run | 658 | 9.7 | 14.9 | Kept for busy clients. |
| 89612b9 | 679; 665; 660 | 6.8; 6.3; 5.9 | 11.2; 10.4; 10.0 | |
| The same without the 1 ms between group commits | 666; 665; 666 | 7.7; 7.2; 7.5 | 11.8; 11.5; 10.9 | Rejected. An earlier single run had suggested a gain. |
| `GOMAXPROCS=1` for the servers, one run | 568 | 23.1 | 34.9 | Rejected. |

The peak of bd57b57 was 152,532, 185,163 and 183,956 operations/s, alternated with 172,336, 238,376 and 223,539 for 0.1.0. That regression remains.
The client's profile (noisy) is flat: system calls take 9%, and comparing versions, searching candidates and the first access to an execution take 3 to 5% each,
probably as cache misses among 8,192 operations. Comparing versions through pointers removed one allocation from each search, and was not timed by itself.
One owner for each shard of operations, working in contiguous memory, is the next thing to try.

## Comparison with 0.1.0 and etcd

Release 0.1.0 (4429eea) and f2217f2 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC virtual machine. No run was discarded.
Each run includes etcd 3.7.4, which thus has six, listed in order: the odd ones ran beside 0.1.0. All 36 histories were linearizable, and no operation failed.

```sh
go -C comparison/etcd run . --rounds 1 --set duration=4s --set processors=16
```

| Figure | 0.1.0 | f2217f2 | Ratio of the medians | etcd |
|---|---|---|---|---|
| `peak`: thousand operations/s | 205; 261; 251 | 205; 229; 217 | 0.87 | 106; 110; 121; 122; 120; 115 |
| CPU per operation, µs | 128; 101; 105 | 128; 116; 121 | 1.15 | 235; 229; 209; 209; 213; 220 |
| `open-loop`: read p50, ms | 0.76; 0.67; 0.70 | 1.28; 1.15; 1.13 | 1.65 | 7.8; 7.9; 7.7; 7.8; 7.8; 7.6 |
| Read p99, ms | 3.10; 2.25; 2.36 | 7.49; 6.55; 6.69 | 2.83 | 16.1; 15.9; 15.8; 16.6; 17.3; 15.4 |
| Read p99.9, ms | 10.5; 7.7; 6.5 | 11.3; 9.9; 9.8 | 1.28 | 20.7; 19.5; 20.3; 21.6; 24.7; 21.0 |
| Write p99, ms | 6.8; 4.5; 4.5 | 11.0; 10.3; 10.2 | 2.29 | 12.9; 12.0; 12.2; 12.9; 14.0; 12.1 |
| CPU per operation, µs | 642; 623; 631 | 647; 650; 649 | 1.03 | 648; 660; 658; 658; 660; 658 |
| `hot-record`: thousand operations/s | 21.7; 22.7; 21.4 | 16.4; 15.7; 15.9 | 0.73 | 29.6; 29.3; 29.9; 28.7; 29.1; 27.3 |
| Thousand writes/s | 8.20; 8.61; 8.03 | 7.83; 7.41; 7.48 | 0.91 | 17.6; 17.3; 17.7; 17.0; 17.2; 16.2 |
| Read p99, ms | 28.0; 28.1; 30.5 | 43.8; 46.6; 45.9 | 1.63 | 40.0; 45.1; 44.8; 46.7; 45.6; 48.3 |
| Read p99.9, ms | 80.6; 68.5; 75.8 | 59.0; 60.9; 65.3 | 0.80 | 52.2; 56.4; 55.0; 56.6; 52.7; 54.7 |
| CPU per operation, µs | 1,229; 1,173; 1,257 | 1,526; 1,601; 1,573 | 1.28 | 690; 687; 678; 690; 684; 710 |

Only the hot record's read p99.9 improved. The medians of `peak` and of the read p99.9 of `open-loop` are worse, but within the range of 0.1.0; the other rows are regressions beyond it.
The read p99 at 33,000/s is further behind than in the section above (2.8 times instead of 1.5), mostly because 0.1.0 was faster in this series. These runs do not isolate a cause.

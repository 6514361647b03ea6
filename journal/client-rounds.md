# A saturated client works in rounds

## Problem

At the peak of release 0.7.0, a read cost the client 45 µs and a write 259, against a roofline of 4.7 and 18.
A prototype with its own connections, votes and timeouts needed 19 and 121, but it repeated the voting rules, and had no map changes, evidence or overload control.

## Method

Unless a table says otherwise, the runs used four cores of a loaded EPYC virtual machine, for the servers too: `scenarios/peak.toml` with 8 clients,
1,024 calls and `processors=3`, for 2 to 4 s. The same binary varied by a third between runs. So each step was judged by one `perf` profile,
scaled so that the decryption of TLS records and of values takes 3.5 µs. Differences under 3 µs are not established.

## Each change by itself

| Step | Scaled µs per operation | Kept |
|---|---|---|
| Release 0.7.0, with its flat first round | 50 | |
| The prototype | 32 | |
| Replies wait undecoded for the end of a round, and the one engine handles them on one core | 56, 58 | Yes, for writes |
| Reads as slots of a batch: a shared plan, one encoding, one lock for each server, and a `register.Tally` | 49.5 | Yes |
| A network counts as local by its shortest round trip, and not by its lowest mean | 45 | Yes |
| The timeout is twice the q-th member's delay, and not twice the mean queueing of x members. Equal versions compare faster. | 41 | Yes. Rounds that timed out fell from 25% to 2%. |
| A round also waits for every member of comparable delay | 42 | No |
| The leader yields three times | 44 | No |

The first guess was wrong: that the engine was slow only because of cache misses, so that one owner for each round would suffice. With one processor and
warm caches, release 0.7.0 still needed 30 µs for a read and the prototype 16.5. The cost was the number of instructions for each request and reply, spread evenly over
dozens of functions. So reads got a second driver. It has no rule of its own: a `Tally` is the evidence of a `Read` without its requests and timers.
It uses the same peers and links, and a read that it cannot decide starts again as an execution, which under 0.4% did.

## Result

Three alternated runs, in µs of client CPU time per operation:

| Load | Release 0.7.0 | Rounds | Prototype |
|---|---|---|---|
| Ten reads per write, Zipf keys | 51, 57, 52 | 45, 47, 45 | 30, 32, 27 |
| Only reads | 38, 37, 31 | 27, 27, 30 | 17, 19, 22 |
| Only writes | 125, 140, 139 | 136, 113, 150 | 84 (one run) |

On 32 cores, whose host withheld CPU time now and then, `peak` went from 86, 68 and 92 µs to 63, 54 and 70, and from 144, 200 and 133 thousand operations a second to 161, 216 and 154.
That includes the servers' changes of the same hour. The write p99 rose from 101 to 119 ms, because a Store's acknowledgements wait for the end of a round.
Beside two members with `drop-reads` or `delay-gradually`, the read p99 on four cores was 114 and 110 ms, against 145 and 122 (one run each).

**The target is missed.** A read costs 1.5 times the prototype's and six times the roofline, and a write has gained nothing.

## What went wrong on the way

- **A lone client idled.** With 512 calls on 32 cores, its CPU time halved, but its throughput fell from 36, 53 and 45 thousand to 22, 41 and 40.
  From 192 calls, a round therefore ends after a quarter of the queueing delay, so that batches overlap. On four busy cores that cost about 8% of CPU time in one run. Its gain on idle cores is not measured.
- **A round waited for a disk.** 64 callers got 5,100 of 12,000 possible reads a second from disks of 5 ms. A round now awaits only lookups without a value, and one run on four cores got 9,000.
- **Reads that started again amplified a congestion.** At first they did so after six hedge delays, and a closed loop fell to half of the servers' capacity. A read now hedges once if over b members are late, and then waits for 1 s.
- **A member that drops only Reads has normal round trips,** and let every round time out. After three of eight rounds it is not awaited for 2 s.
- **A stalled read kept its slot, and so an outage counted as overload.** With 300 callers, a timeout of 500 ms and three servers paused four times, the deadline filter refused
  most of the 19,639 reads that failed. The client of release 0.7.0 failed 154 and 614 in two runs. A read now releases its slot when an execution would retry, and its error names the silent members. One run then failed 191.
- **The simulator hardly reached the path:** 323 reads in the seeds of its test. One seed in six now forces rounds on every client.

## What remains

- A write spends 71 of its 173 µs in its two executions, where the prototype needs 14. Its Query and Store could be slots of the batch too. That needs a Store's
  unknown outcome on cancellation, the check of its generation, and the budget for abandoned copies. Edits also number their members by the record.
- One goroutine decodes, hashes, votes and encrypts for a whole client, which bounds a lone client at roughly 50 thousand operations a second. Shards of the scheduler would lift that.
- A saturated client with distant servers and no queue has no rounds, and so gains nothing.
- The callers need 12 of the 41 µs: contexts, the wakeup of a goroutine, and the value's decryption.

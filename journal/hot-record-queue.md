# The queue of a hot record

## Problem

The national load gives the hottest record 10,000 reads and 1,000 edits a second. In release 0.7.0:

- After a stall of 1 s, that record never recovered. Each request scanned the whole queue under one lock, and each waiter polled ten members twice a second.
- Patches of 1 KB were limited to 1,000 a second, so their backlog never shrank.
- `PutIf` calls and bursts of plain writes had a p99 of about 170 ms. The target is 140 ms, twice the network's limit.
- A read of a hot list received three to five copies of it, and one of 200 KB needed handshakes.

"Model" means `BenchmarkHotRecordModel` in the simulator: production code without CPU time, at 2 to 30 ms beside two forgers, with one to five seeds.
"Real" means ten server processes and the load on four shared cores, in single runs. Those cores cannot offer 1,000 patches a second.

## Indexes and admission

| Waiting writers | 64 | 512 | 2,048 | 4,095 |
|---|---|---|---|---|
| A poll in 0.7.0, µs | 3 | | | 102 |
| A poll now (`BenchmarkTicket`) | 0.6 | 0.6 | 0.6 | 0.9 |
| A release and a new ticket | 2.7 | 2.8 | 4.3 | 4.6 |

A request visits only the tickets whose state it changes. The ordered lists are sorted slices, so an insertion still moves up to 4,096 pointers. Only a new version visits all tickets.
The indexes alone left every figure of the model unchanged, which was the test that they decide as the scans did.

Admission could have divided the queue's length by a measured rate. That rate is zero when a burst begins and after a stall, which is when the queue fills.
The limits are therefore static, and the first writer's wait covers slow turns and slow machines. A refusal needs x members, so that two liars and one stuck member cannot deny service.

| Model: 60 calls of `Update` a second | Applied a second | p99 | The excess fails after |
|---|---|---|---|
| 0.7.0 | 34 | 10 s | 10 s |
| Full with 32 writers after 2 s | 38 | 3.1 s | 56 ms |
| Full with 200 after 2 s, or with 32 after 5 s (chosen) | 40 | 5.5 s | 57 ms |

The shorter limit would refuse writes of one gateway on a busy machine, which runs 128 at once.

## Series of batches

| Model | One batch in a turn | Series |
|---|---|---|
| Patches of 4 KB in overload, applied a second | 225 | 327 |
| p99 of 1,000 patches of 1 KB a second | 1,493 ms, and growing | 433 ms |
| p99 of 1,000 patches of 200 bytes a second | 237 ms | 237 ms, without any series |

Those runs still had a search of the request IDs' chunks in each batch. The final figures are below.

A series that starts at half a batch raised the last row to 248 ms: it collects each batch one round trip early, and a tenth to a half of the youngest patches lack the proof of order. It now starts at three quarters.
Ordering tickets by their calls' start, or omitting young tickets from a batch, did not lower those omissions measurably.

A larger batch would need no new rule, and was not built. Every member sends the whole batch, so 240 KiB would be a burst of 2.4 MB into one workstation's socket.
A series has the same ten copies at a steady 160 Mbit/s. The next step is for most members to send digests.

The queue now invites three batches ahead. That triples the announcements that a new value invalidates, which hurts on slow links (the known issue slow-announcements).
With patches of 14 KB on links of 2 Mbit/s, 4 of 1,500 seeds missed the progress limit, so the simulator's large patches use only fast links.

## Conflicts and plain writes

The first guess was that stale `PutIf` calls wait needlessly. In fact nearly every caller has just read the current ETag, and waits for the one that wins. The tail was the winner's second attempt.

| Model, each row added to the previous ones | `PutIf` p99, ms | Applied a second | Burst on an edited record, p99 |
|---|---|---|---|
| 0.7.0 | 172 | 10.5 | 166 |
| A replaced ETag is answered from a read | 174 | 10.0 | |
| A declined Prepare ends after 2b+2 replies | 147 to 154 | 11.2 | |
| A hot record gives turns only to tickets | 160 | 11.5 | 163 |
| Tickets are ordered by their arrival, and not by their call's start | 144 | 11.9 | 122 |
| A writer that takes over a turn may share its round | 128 | 12.0 | |

The p99 depends on two or three turns in a run, so differences of 15 ms are noise.

These failed:

- A higher minimum round for the earlier ticket gave 147 to 173 ms.
- Sharing a round among all proposers kept an agent's concurrent ballots from converging in one scripted test. Only tickets share it.
- Ending every declined turn early lost writes behind abandoned tickets. Only calls that expect one ETag do so.

| Model: 200 plain writers of an unedited record | Write p99, ms | Read p99 |
|---|---|---|
| 0.7.0: one writer in a round trip stores at once, and the others wait up to 5 | 168 | 35 |
| They wait up to 2.7 | 135 | 48 |
| They also seal with their call's start time, and wait 2 to 2.8 | 138 | 35 |
| Two writers store at once (chosen) | 138 | 31 |
| Three | 138 | 32 |

## One copy of a hot value

A workstation usually reads a record once, so the members must decide. They omit the value of a record that costs them 500 kB/s. Cold records keep their single round.

| Model: a list of 20 KB is fetched | Read p50; p99, ms |
|---|---|
| With the pages, up to five times (0.7.0) | 20; 30 |
| After q pages | 26; 40 |
| After x pages | 25; 36 |
| After b+1 equal pages (chosen) | 22; 35 |

So one copy costs 5 ms of the p99 on an idle network. Spreading a large value's parts over several members would hide who has forged one, so all parts come from one member.

| Real: a read of a hot list | 0.7.0 | Now |
|---|---|---|
| 20 KB: received over its size; with forgers | 4.5; 5.0 | 1.43; **1.63** |
| 20 KB: p99 in ms; with forgers | 38; 38 | 43; 45 |
| 200 KB: bytes over its size; with forgers | 1.24; 1.39 | 1.45; 1.49 |
| 200 KB: p99 in ms; with forgers | 81; 89 | 58; 65 |
| 200 KB: dials; with forgers | 0.62; 0.71 | 0.23; 0.27 |

Pages, follow-ups and packet headers alone are about 0.28 of 20 KB. A prefetched version that turns out to be stale adds about 0.13.
The figures of 200 KB count TCP in both directions. Its remaining dials are probably write-backs, which was not traced. Before the parts, it had 0.8 dials and a p99 of 90 ms.

## A stall on few cores

The model is normal 3 s after a stall of 1 s or 10 s. Real processes were not, in one run each with 300 patches a second and a stall of 10 s. Their cores had about 10% idle time after it.

| Each row added to the previous ones | Patches a second in the 8 s after the stall |
|---|---|
| 0.7.0 | None |
| Indexes, admission and series | 0 to 59 |
| A queue of 256 refuses calls that the stall has delayed | 7 to 80 |
| The queue invites three times what the last batch has decided | 0 to 49, and 120 to 265 from the seventh second |

The last change ends a feedback loop: hundreds of waiters announced their patches for each value, too late for its batch.
Other causes remain. The clients made 2,500 handshakes, servers shed requests, and a turn's lease of 250 ms was shorter than the rounds.

These ran once each while other programs loaded the same cores, so their times are upper bounds. Every history was linearizable.

| Real, with forgers | Result |
|---|---|
| `hottest-record-stall` at 200 `PutIf` calls a second, 1 s | Normal after 1 s |
| The same, 10 s | **Not normal** in the remaining 10 s, although no call failed later than 3 s after the stall |
| `BenchmarkHottestRecordPatches` at 250 a second; 3 s after a stall of 1 s | p99 415 ms; 688 ms |

## Final figures of the model

| Load | Result |
|---|---|
| 1,000 patches of 200 bytes a second, with request IDs | p99 192 ms; reads at 1.01 times their limit |
| The same beside 10,000 reads a second, for 3 s, while each batch still searched the chunks | p99 231 ms; reads at 1.01 |
| 1,000 patches of 1 KB | p99 323 ms |
| 1,000 patches of 4 KB | 407 are applied with a p99 of 1.3 s. The rest is refused within 58 ms. |
| 1,000 `PutIf` calls | p99 129 ms; 11.8 are applied |
| 200 plain writers of an unedited record; of an edited one | p99 138 ms; 139 ms |
| 3 s after a stall of 1 s at 1,000 patches a second; of 10 s at 300 | p99 191 ms; 176 ms, and no failure |

1,500 seeds with patches stored 615 further batches without a wrong answer. Seed 495 catches a series that goes on after a refused Store.
No seed caught a series that ignores the proof of order in a run of four minutes, so that rule has only a scripted test.

## What remains

- Run `hottest-record`, its variants and `BenchmarkHottestRecordPatches` on dedicated cores, for 20 minutes. No real run has had the full rate.
- Let leases follow the rounds' real duration when CPU time is short.
- Collect digests from most members, and announce a patch again without its text.
- The local scenario `hot-record` is limited by CPU time for datagrams, which this work has not changed.

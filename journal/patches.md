# Patches

## Problem

With `Update` at a round trip of 20 ms, 115 of 200 simultaneous editors failed, because a record took 8.5 updates a second. A conditional write is six
round trips, so writers that take turns cannot do better. The winner has to carry the others' edits. `docs/conditional-writes.md` specifies what was built.

## Two designs, estimated on paper

A step is about 25 ms at 2 to 30 ms. Only the first design was built, because the estimates were not close.

| | Announcements in the servers' memory | Inbox records |
|---|---|---|
| Entering | One request, no fsync | A conditional write of 6 steps. With k inboxes, 200/k writers take turns on each. |
| 200 writers | One lone write and one batch, about 20 steps: 0.5 s | k=16: 13 turns of 6 to 8 steps, then a batch: 2.3 s. k=64, where the fullest has about 8: 1.6 s. |
| Cost of a batch | One Collect | k reads, and k more conditional writes to empty the inboxes |
| State | Volatile and bounded | Up to 3k more durable registers for each hot record, which `settle` and `recover` must understand |
| Servers of release 0.2.0 | Cannot batch | Can |

## Where the outcomes are recorded

Release 0.2.0 decodes a log as a header, at most 255 entries of 8 bytes, and the value, which it copies to the record. It rejects an unknown envelope flag.
So there is no room for a batch's outcomes that it would carry forward.

| Option | Result |
|---|---|
| A second log format | Old clients fail on the record whenever a new proposal is open. Not built. |
| Each patch's ID as a log entry | Atomic and durable, but 255 entries are four batches of 64. A waiter that misses 0.7 s has an unknown outcome. Not built. |
| A ninth register | A competing ballot can overwrite it, and recovery gains a case. Not built. |
| A range of one slot | Needs no deduplication, but a distant client's announcement is always too late. Not built. |
| **A tag in the log, and the outcomes in a receipt in the servers' memory** | The log proves that a receipt exists, so a lost one gives an unknown outcome and never a wrong one. In 50,000 seeds 49 of 317,000 patches ended so. |

My first version trusted any message that decrypted. The harness's liars hold the secrets, so they could have had any patch applied. Messages now need b+1 votes.
A later reading found that the vote ignored a receipt's kind, and kept the copy of the deciding voter, with which one liar could void a receipt.

Cases that the paper design added, each now a script and a mutation: an abandoned batch whose receipt is long gone would have failed every patch of the next burst, so a range begins after it;
imports share one slot, so no range includes it; a blind write does not stop a slow proposer of the old chain, so the chain is closed first.

## The library

The interface of `evanphx/json-patch` takes and returns the whole text for each patch. I did not try it. `tailscale/hujson` edits one tree and keeps the text, but
it compares numbers as floats, fails a test of null, appends at an index past the end, and leaves a trailing comma after some removals. The fuzz test's seeds found the last. The wrapper corrects them.

## What each change gained

200 clients with 100 B entries, ten bursts each, on a machine at a load average of 35, so only large differences count.

| Change | Result |
|---|---|
| First version: the first in the queue retries once, and then backs off | Median 1.29 s, worst 2.17 s, although most patches ended after 0.6 s. In other runs the worst was 3.7 s. |
| The turn needs a second poll; a preempted first writer asks the queue again; a proposer watches the record during its backoff | Median 0.74 s, worst 0.91 s. The three were not timed separately. Early polls had overtaken earlier tickets, and the burst had inflated the backoffs. |
| Collecting after the promise, and not before | One step less, and a writer that ignores the queue no longer has a head start. Not timed by itself. |
| Waiting for x members and not q, and at most 1 s | With two old servers and a silent one, each batch would have waited for a request timeout. |

## A fair Update

A ballot's priority came from the client's clock, so two of ten clients that were 5 s behind won 89% of the updates. An abandoned higher round counted as new, and cost two backoffs, after which a
caller with a timeout of 600 ms had written nothing that helped the next. The queue orders writers by slot. With that skew the two clients now have 373 of 1,863 updates, and
after the burst of timeouts 1,457 of 1,457 updates succeed, the slowest in 573 ms.

Fairness costs throughput, because the record is idle while the next writer learns of its turn:

| Of 200 updates at 20 ms, those that finish in 10 s | | 500 contenders on one machine, against one writer |
|---|---|---|
| Release 0.2.0 | 85 | 45 to 58 against 135 a second |
| The queue | 54 | 82 against 103 |
| **And the turn is released during the write of the record** | 66 | 104 against 105 |

The last two rows are single runs on a busy machine. So 200 callers of `Update` still do not finish, and fewer do than before. They are told why, and `Patch` is the answer.

## Checking

| Check | Result |
|---|---|
| 50,000 seeds with patches | 138,275 applied and 178,477 refused patches, 35,470 decided by another caller's write, 23,225 announced twice; no wrong answer |
| 20,000 further seeds, after the last change to the protocol | No violation and no stall |
| Stalls | One of those seeds, and one of an earlier 15,723, stalled in the campaign but passed alone. Both builds had the engine's stale timer, which reaches another run through the pool of executions. I did not prove that it was the cause. |
| Porcupine's step limit | Nine of the 15,723 exceeded it, with about 15 concurrent reads. They pass now that the first search orders the reads of one version. |
| Five minutes on real processes, 82 faults | 62,182 patches beside 6,813 conditional writes of release 0.2.0 and 3,533 crashing callers; no violation, and no failure of another caller |

Random runs are too short to end a range or fill a log often, and rarely lose a receipt at the right moment, so only their scripts catch about half of the mutations.

Earlier runs on real processes had three unknown outcomes in 120 s. At that time the client stalled for up to 10 s under the faults, even in `Get`, while the old release's gateway went on to fill the log.

| Changed test | Change | Why |
|---|---|---|
| The simulator's workload | Every fourth seed adds bursts of patches to its other operations. | The other seeds draw the same runs. |
| `useClients` | The servers begin to lie after the clients have connected. | With a silent liar, each client waited 10 s for it. |

# An independent check of the promises

## Problem

The harness and the simulator were written together with the store, so they may share its blind spots. A second recorder and checker,
model-written and sharing no code with them, tests the store from outside. It uses only the Go client, the commands, the gateway and
`maskstore-harness server`. It is not part of this repository.

## Promises and how each is checked

| Promise | Check |
|---|---|
| 1. A write is acknowledged only at a quorum, and survives restarts | No write succeeds while three of nine servers are out. At the end all servers are killed under load, and every key is read from two sets of seven. |
| 2. A read returns the last acknowledged write or a newer one | By versions, and again by real time alone |
| 3. No read returns a value that no client wrote | The value's hash matches a put of that key that began before the read ended. |
| 4. Reads never go back | By versions, across all clients |
| 5. Without a quorum, no wrong answer | The same checks, with up to six servers out or a reader that hears only five |
| A write that fails with `ErrUnavailable` has no effect | No read returns its value. |
| An outage or a wrong secret is never "not found" | The initial state or a delete explains each one. `Open` refuses another cluster's secrets. |
| Versions name one value and order the writes; a write applies at most once | One version for each write, above every earlier operation's |
| Errors, exit codes and HTTP statuses | Each failure has exactly one documented class and no key or value in its text. Outage errors name servers. Limits and deadlines hold. |
| `Put` does not retain its argument, and the caller owns a result | Callers overwrite both buffers at once. |
| Servers and logs hold no key or value | Every file that remains at the end is searched for markers. |
| Progress with q correct members; recovery as the runbooks describe | 40 reads and writes succeed after each fault, and servers become active within 90 s. No process panics or exits. |

Not checked here: loss of unsynced data, full disks, certificate expiry and key rotation, import and export, detection, b other than 2, and speed.

## Method

Three clusters with b=2 and n=9 run behind TCP proxies, which delay or cut each server's link to each of three client zones.

| Cluster | Faults |
|---|---|
| Lying | Two servers run each of 12 behaviors, then with uneven delays, then with two correct servers cut off. Five servers have descriptors for 14 connections, so they evict clients. |
| Crash | Kills, pauses and cuts; an old, empty, truncated or corrupt disk beside two stale and two lagging servers; restarts of all servers with two forgers and an old disk, or three empty disks |
| Membership | Interrupted `cluster apply`, a dead server's replacement, a disk from an earlier epoch, quarantine with two forgers, and replacements with two stale and two lagging servers |

Clients are steady, idle, newly opened with the first map, or busy with bursts of up to 700 calls on eight keys. Some calls are canceled or have
timeouts from 1 µs. Values have 0 bytes to 4 MiB. Random faults rarely put a value on a minimum quorum, so the schedule does it on purpose: it writes
while two correct servers are cut off, and then lets a reader hear only those two, the liars and one holder.

## Does the checker detect errors?

- It agrees with an exhaustive search on 100,000 random histories of seven calls, of which 55,134 are not linearizable.
- Each run doctors its own histories in 11 ways, such as a stale read, a forged value or an outage as "not found". It rejected 660 of 660.
- It caught each of eight bugs that were inserted into a copy of the store, in one run each:

| Inserted bug | Promises reported |
|---|---|
| A read shares one that has already started | 2, 4, 5, not found |
| Shared reads share one buffer | 3, 5, error classes |
| An unknown outcome is reported as unavailable | 1, 3, 5, no effect, not found |
| Four exclusions suffice | 2, 5, not found |
| No write-back | 4, 5, not found, versions |
| Six acknowledgements suffice | 1, 2, 5, not found, progress |
| A restarted server skips its catch-up | 1, 2, 5, versions |
| Catch-up trusts four sources | 1, 2, 4, 5 |

## Result

Commit 88e0f3d passes every check, in 4 minutes on a shared 32-core AMD EPYC virtual machine.

| Calls | Successful | Not found | Unavailable | Outcome unknown |
|---|---|---|---|---|
| Get | 300,503 | 42,260 | 64,389 | |
| Put | 83,969 | | 16,827 | 5,246 |
| Delete | 5,799 | | 367 | 99 |

These 519,459 calls met 103 kills, 97 cuts, 50 changes of Byzantine behavior, 21 damaged disks, 7 pauses and 9 membership changes.
The failed calls include those that were canceled or made without a quorum. Three earlier runs, of 1.3 million calls, had no wrong answer either.

The check was repeated at 072a517, after the last fix. All 12 verdicts passed, on 506,502 calls under 103 kills, 97 cuts,
50 changes of Byzantine behavior, 21 damaged disks and 9 membership changes, and all 660 doctored histories were rejected.
It passed again, on 495,159 calls, with the refactoring in 4cc5a97.

## Findings

A reading of the register, coordinator, replica, storage, repair, membership and transport packages found no way to a wrong answer or a lost write. It found these:

| Finding | Fix |
|---|---|
| One liar's pending lists stayed in reused reads: 28 MB in each, and a client runs 512 at once. | `Reset` drops long lists. `TestReusedReadReleasesLongPendingLists` |
| A stalled read kept a 4 MiB value from each retry, although it had asked for a small one: 63 MB after 15. | It ignores such values. `TestStalledReadKeepsNoLargeValueThatItDidNotRequest` |
| The docs said that a record stays undecided only while members are silent. After a restart of all servers with two or more empty disks, it stays so with all nine running. The last run had two such records. | The docs now say so, and `settle` decides them. `TestLostDisksLeaveARecordUndecidedUntilItIsSettled` |

While a read is in progress, each liar can still make it hold a pending list of 3 MiB and a value of 4 MiB.

## Wrong guesses

The three earlier runs failed the progress check, each time because the schedule demanded more than the store promises.

- Two cut off a server that was to receive partitions, for which `cluster apply` waits. In one of them a replacement within one site
  moved partitions to other sites too, because a site's rank is that of its best server.
- One required a change to finish with two liars and two more members cut off. Five records with interrupted writes were unreadable meanwhile,
  and five partitions did not finish. The schedule now heals the network and then requires the change to finish.

One server also died of SIGHUP while it was paused, probably because its process group had been orphaned. That has not recurred since each daemon has its own group.

## Changed fault tests that were reviewed

| Change | Verdict |
|---|---|
| The exit code 5 test pauses its third server instead of killing it | As strict. With three refusing connections, a write sends no Store and rightly exits with 4. |
| The `inspect` test uses `forge` instead of `false-commit` | As strict. A `false-commit` server sometimes reports the voted version. |
| The simulation allows one more correct excluder for each liar outside the group | Still implies fewer than x excluders, because it has at most b liars in all. |
| The replica's crash test accepts a higher version whose Commit was sent | Correct: that version is at a quorum, so no read returns a lower one. |
| `TestServersRecoverUnderLoad` allows undecided records while two servers are down | As strict as the design allows. It checks their cause, and that none remains with all nine. |

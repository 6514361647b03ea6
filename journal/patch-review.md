# Review of Patch

A model that did not write the code reviewed [the safety argument](../docs/conditional-writes.md#patches-and-the-writers-queue) against `internal/protocol/conditional`,
`internal/jsonpatch`, the servers' queue, the simulator and the mutations, and then used `Patch` on real processes.
It is one reading with a few scripts, and no machine-checked proof.

**Verdict.** Within the fault model the argument holds, and the code implements it. Beyond it, a call that lasts through a `recover`
can apply twice (finding 6, open). The other faults were in the JSON layer, in the manual, and in one vote that affects only progress.

## Findings

| | Fault | Evidence | State |
|---|---|---|---|
| 1 | A `test` covered an index, and not an element, so a patch that shifted the array removed an untested entry. A `move` also checked its target before its own removal. | `test /0, test /1, remove /0, remove /1` on `[a, b, c]` succeeded and left `[b]`. | Fixed: tests follow their elements. `TestTestedElementIsTrackedThroughShifts` |
| 2 | The size after each operation was bounded, but not the work. No deadline interrupts it, and every proposer repeats it. | 18 doubling copies and 10 copies of the result, 1.2 KB in all, took 5.0 s; 380 copies fit in an announcement. A test of a 1 MB exponent took 3.0 s. Each patch of two operations cloned the document: 20 ms at 1 MB. | Reduced. Copies and moves total 4 MiB: the patch of 380 is refused after 2.6 s. The exponent takes 12 ms. A rollback saves only the changed arrays and objects: 1.4 ms. |
| 3 | An announcement that ends within its writer's name made every proposer panic. Only a client with the secrets can send one. | By reading | Fixed: it is refused alone. `TestTruncatedAnnouncementIsRefused` |
| 4 | The manual said to read the record before repeating a patch whose outcome is unknown. The read misses an abandoned proposal, which the repeat then completes before it adds the entry again. | By reading | Fixed in the manual and the examples: repeat only a patch that is harmless to apply twice. |
| 5 | Receipts were vouched without their kind, and the deciding voter's copy was kept. One liar with the secrets could void a receipt, which made outcomes unknown. | By reading, then `TestLiarCannotVoidAReceiptByItsKind` | Fixed |
| 6 | If `recover` keeps a batch's value but drops its log entry, a call that is still running finds no tag, and applies its patch again. | See below | **Open**, and listed under the manual's limits |
| 7 | The queue's memory is bounded, but has no share for each client. One client, or a repair agent, can fill it or evict receipts, or hold a record's first ticket. | By reading | Open. It costs time or an unknown outcome, and both roles can already overwrite every record. |

### Finding 6

The script has nine servers, of which two lie. A waiter announces a patch, and a leader applies it. Two correct servers get the record's write but not A's.
The other five correct servers lose their disks. `recover` keeps the record and finds A absent. The waiter then takes its turn, and succeeds in a second slot.
That also happens after another conditional write or a blind write. With one later write, the same script applies an `Update` twice, so the fault belongs to conditional writes as a whole.

`recover` waits 11 s, which is longer than the default deadline and than any lease. `TestPatchWithTheDefaultDeadlineDoesNotOutlastARecovery` is that script
with the default deadline. A longer deadline or a suspended machine is exposed. So, briefly, is the ticket of a call that renewed it during the wait and could not remove it.

| Option | Why it was not taken |
|---|---|
| Fail if the log ends below the version that the call read | Any other write hides the gap, so the manual could promise nothing more. |
| A proposer that finds such a gap records it in the log | A blind write still hides it, and so does a proposer of release 0.2.0. |
| After 10 s without a successful read, a call that has proposed or announced ends with `ErrOutcomeUnknown` | The most promising one, but not built. It needs reads while a call waits, makes every long outage an unknown outcome, and needs a campaign of its own. |

## Doubts that the code answers

Except where a test is named, these were checked by reading.

| Doubt | Answer |
|---|---|
| A proposer reuses its batch in a later ballot, with another log | The log is final below its slot, because it has read the version before. |
| The caller proposes before its range | Only in the slot just before, and then alone and with its own tag. |
| An old and a new range of one call overlap | The second begins above a version that the call read after the first had ended. |
| A decided batch of a replaced chain never reaches the record | Each of its calls read the old chain, so the batch can be ordered just before the blind write. |
| `settle` stores a batch's value in another slot | The chain fence gives each waiter `ErrOutcomeUnknown`. `TestPatchThatSettleKeepsIsNotAppliedAgain` is new. |
| A message is moved to another record, or passed off as a value | The envelope binds it to the record, and to a version that no value has. |
| A revoked client's patch is applied by another | It needs a correct member that took the ticket before it learned of the revocation, so the exposure ends one lease, at most 10 s, after the last member has. There is no read-only role. |
| The value key changes during a call | A message that a client cannot open is a missing one. |
| The membership changes | A new member has no receipts, and a missing receipt is no outcome. |
| Clocks are wrong | The time only makes a proposer skip a patch. |
| An import takes a patched record for unedited | The patch keeps the provenance, as `Update` does, and that has the value's hash and sequence. |
| The audit log | Each gateway logs its own caller's patch, whoever applies it. The record names only the last writer of a batch. |

## The checkers

- `checkPatches` is skipped for a record that has lost a write, as its history is. That is why no seed shows finding 6.
- It does not count a batch whose value `settle` stores again. The new script covers that case.
- It excuses `ErrReceiptLost` always, and any error after a fence. So no seed could report finding 5. It cannot hide a wrong result, because the patch's effects are still counted.
- The soak on real processes excuses only the failures of callers that it crashes.
- The chain fence's test in `hasEntriesSince` and the rules of `internal/jsonpatch` had no mutation. `internal/harness/mutation/patch_limits.go` adds five, and each is caught.
  The two checks for a record or a log in an unexpected chain, in `resolveEndedRange` and `announcePatch`, still have none.

## On real processes

Ten servers of `maskstore dev`, with eight clients in one process on six cores. The machine's load average was 60 to 85 on 32 cores, and each case ran once, so the times are only rough.
Every seventh patch had a false test. In every run each successful entry was there once, no refused or unavailable one was, and the untouched text was unchanged.

| Case | Result |
|---|---|
| Absent, deleted, non-JSON and ambiguous records; malformed patches; a byte order mark and CRLF; by command and HTTP | The documented exit code and status, with a message that names the cause |
| 100 callers of `Patch` and `Update`, with two servers killed, or with each of nine lies | No failure; the slowest call took 0.82 s |
| 200 patches at once on 100 B, 100 KB and 1 MB | 0.41 s, 2.0 s and 10 s. At 1 MB, 1 and 2 calls timed out in two runs. |
| The same on servers of release 0.2.0, which keep no queue | 4.2 s. At 100 KB and 1 MB, 42 and 170 calls timed out, with an error that names the other writers. |
| `PATCH` through a gateway of release 0.2.0 | Status 405 |

| Median of 11 calls, in ms | Go `Patch` | HTTP `PATCH` | HTTP `PUT` | `maskstore patch` | `maskstore put` |
|---|---|---|---|---|---|
| 100 B | 10 | 17 | 7 | 45 | 28 |
| 1 MB | 119 | 190 | 47 | 214 | 75 |

The worst gap is a burst on a large record. Each caller reads and parses the whole record before it announces, and again in each of its rounds.

# Settling an ID that may be an auxiliary register

## Problem

An independent reading found two ways in which `settle` lost an acknowledged write, after 2,004,000 seeds had passed.

- It took any ID without a vouched version for a record. Liars forged a version under a promise register's ID, and `--delete` stored a tombstone there.
  That blocked `PutIf`, and a later `settle` took the real record for a register and fenced its value.
- It rewrote a record that was in service with a blind write, even for a pair that the record did not use. A concurrent `Update` was lost.

The simulator hid both. Its administrator translated each ID with the checker's map, and its history took every write by `settle` for a new blind write.

## Which ID is the record

An ID does not reveal its kind, and the IDs cannot change while older clients write the same records.

| Option for an ID with no proof | Result |
|---|---|
| Believe the ballot of a listed version | Liars choose it, and so choose where the tombstone goes. |
| Store one value that is both a tombstone and an empty log | Its high version still closes the pair of an absent record. |
| Activate it as absent | A correct server's version can return later. If that is a complete promise, a paused proposer gives the slot a second winner. |
| Put the encrypted key in each promise | Costs every conditional write, and liars can still withhold a value. |
| **Write nothing. Activate only if every holder is a proven liar and all members answer; otherwise ask for the key** | Chosen |

A key is proof even against liars with the secrets: to name a register's ID they would need a second preimage of 124 bits.
Keys come before other vouched versions, so a tombstone that 0.2.0 put on a register misleads no later run, and `settle` of that record reopens its slots.

The cost: an ID whose key nobody knows stays in `status` while a holder withholds its value or lists a ballot. That includes the promise of a crashed creation after lost disks.
It blocks only the operations on that key, whose user can name it. No seed has such an ID without a user.

## Moving a record that is in service

An unused pair needs no write of the record. The former code wrote one if the counter was below 2, or if any server listed a higher counter on the register.
The first was needless: no real slot of another pair has counter 1. The second served a record that `recover` had lost while its promise survived.
`recover` now leaves that record undecided, so one liar cannot cause a rewrite within the fault model.

For the current pair:

| Option | Result |
|---|---|
| The next counter, after 11 s (0.2.0) | Replaces a slow blind write with the current counter, and any Update that a returning member allows. |
| Run a high ballot in the open slot | If the log is lost, a paused winner and the new value share one slot. |
| A later slot of the chain, then the fences | Safe against blind writes, but not against the returning member. |
| **Fence P, read A and the record, fence A, write a later slot of the chain** | Chosen. It has no timer, and proposers of 0.2.0 need no change. |

Three details came from working through the proposer's code, and each is a mutation:

- My first fence had the lowest ballot. A preempted proposer then runs ballots in the fence's slot, decides its own entry, and succeeds although the record never gets its value.
- A fence counter would make every later loser of that chain report an unknown outcome. A high count of dropped entries affects only the earlier proposers.
- A decided value whose writer is paused is not on the record yet. If b+1 servers hold it, the record's value is no candidate, and the fence keeps a copy in case the command is killed.

The cost: a command that is killed after the first fence leaves the conditional writes refused until it runs again. The client's error names the command.

## The rule that both registers are fenced

`settle-fences-one-register` broke nothing after 627407f, which made a proposer stop when A is ahead of P. For an unused pair the rule is unnecessary, and I deleted it.
A fence on P alone makes an old proposer decide the log that it finds. A fence on A alone gives it an unknown outcome, as two fences did. Later chains have higher slots.
The seeds now fence single registers. The current pair needs both, for other reasons, which `rewrite-without-a-promise` and `rewrite-keeps-the-log` check.

## Further cases

| Looked at | Result |
|---|---|
| A forgery under one of the seven related IDs that no client uses | Activated without a write once the record is known |
| A liar lists an old version, so that a `--choose` from an earlier run still matches after a newer write | No version below the highest vouched one is a candidate. |
| A run without a choice | Closes no slot |
| A second run after a killed one, whose write only silent servers hold | The clock puts its slot higher. |
| Two runs at once | The later fence comes before the later read, so only the other run's choice can be replaced. |
| `recover` and a listed ballot that names no register | Ignored |
| Every copy of a record is lost, but one server has a promise in a later slot (seed 72440153 with `--patches`) | `recover` left the record undecided, and `settle` then activated it as absent, without a write. Its versions began again below that promise. It now asks for the key, and writes above the slot. Rewriting for one server's claim on an undecided register would also have ended it, but lets one liar cause a blind write. |

## Left

- The choice for a record that is itself undecided is a blind write. If a member returns between the listing and the Store, it can replace a client's write.
  Closing all four pairs first would protect conditional writes only, and not a `Put`.
- If every correct holder of a decided log is silent or has lost its disk, and its writer stays paused until `settle` ends, that writer succeeds and its value is replaced.
  The same holds if the administrator rejects it as an unvouched candidate.
- A seed catches `settle-ignores-the-owner`. The other new mutations need a forgery, lost disks and a write within milliseconds. 2,000 seeds missed
  `settle-rewrites-for-an-unused-pair`, and I ran no seeds for the rest, so scripts check them.

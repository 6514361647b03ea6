# Settling by the administrator's choice

## Problem

`settle` stored the highest version that decrypts. A breached site has the secrets, so one liar could have its forgery committed. With the maximum counter,
the next write was then lost too. The simulator had hidden this: it gave `settle` a function that knew which versions clients had written.

Now `settle` shows the candidates and stores the choice as a new write. A candidate is named by 128 bits of its digest. The text of a version was the first idea,
but a conditional write's text has no digest in it, so a forger could have given its value the same name.

## The counter of the new write

It has to exceed every version that a correct server holds, or the rejected version returns later and replaces the choice and the writes after it.
Each row below is a case of `TestRejectedVersionNeverReplacesTheChoice` or `TestSettleIgnoresAnExhaustedCounter`, and a mutation.

| Rule | Fails when |
|---|---|
| Above every reported counter | A liar reports the maximum. |
| Above every reported counter within 2^32 of the (b+1)th highest (the design's rule) | Only silent servers hold a slightly higher version. |
| The same, plus 2^20 | A liar pushes a first `settle` to the limit. A second one hears that write from only b members, finds it beyond its own limit, and writes below it. |
| The limit is also at least the wall clock in nanoseconds | Disks are lost, and only silent servers hold the first `settle`'s write. |
| With too few sources, use the limit itself | Chosen. It fails only if the wall clock is set back past an earlier `settle` of the record. |

Any fixed limit has the third row's flaw, since the liar can always push to it. Only something that grows by itself avoids that.
Using the clock for every `settle` would be simpler, but would make it depend on the clock with no liar and no lost disk.

## Auxiliary registers

These rules were [replaced later](settle-and-auxiliary-registers.md).

No version of one is ever chosen. The first version fenced only the undecided register. Seed 2943 then stalled: a proposer found the fence on the accepted register,
no higher promise, and began new rounds for ever. Both registers of the pair are fenced now.

Rewriting the record can replace a client's concurrent write. So it is skipped if the record's chain uses another pair, needs the administrator's choice otherwise,
and takes the lowest version with the next counter, which any later blind write exceeds.

## What the simulator found

The simulated administrator sees only the command's output, and picks any candidate. It also runs `settle` in the middle of other faults, and kills it.

- Two of 40,000 seeds found a bug of mine. If the listings vouched for a version above the read's result and storing it failed, `settle` still reported that version.
- 30,000 seeds had passed before I saw that the liars were harmless to both commands: their listings carried another server's boot ID, so they counted as silent.
  A scripted test showed it.

## Further cases of trust without a vote

| Looked at | Result |
|---|---|
| A listed version with a ballot says that an ID is an auxiliary register | Only a vouched one counts. |
| The key inside a candidate | Must hash to the record's ID. |
| The writer inside a candidate | Shown as a claim. The new write names the administrator. |
| A liar claims that a healthy record is undecided | `settle` votes first, and then asks for no choice. |
| Every Store of an agent or command | The simulator now requires that a client wrote it or the administrator chose it. |
| Arithmetic on counters and cursors | Counters saturate and give an error. A cursor ends at the last record ID before it could wrap. |

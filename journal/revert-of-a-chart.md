# A revert compares the persons of a chart

**Problem.** Revert planned each record alone, and only ordered a `Patient` against its lists by whether those had entries. Nothing tested it together with imports, restores and clients.

**The model.** From seed 7200000 on, `TestNoSequenceOfFaultsGivesAWrongChart` has thieves and the real `forensics.Revert`. A thief edits a record, deletes a `Patient`, deletes or empties a chart, or puts another person into it, blindly or conditionally.
The memory store's versions go through `HistoryEvidence` and `DepartureEvidence`, so only the archive's storage and its erasure are modelled. It has no gaps, announcements or failed writes; the model of package forensics has those.
No revert may turn an acceptable chart into a wrong one after any write, and each reverted record must have the value that the thief replaced.
Other commands take a forgery for a client's write, so the model excuses what they make of a forged chart until a revert has removed every copy. It also excuses a revert while an earlier thief's write of the list awaits its own (seed 7223493). That ended the checks of a chart in about 2% of the seeds.
The first 400 seeds failed 31 times, partly because that excuse was missing.

**The rule** (forensics/persons.go), for each chart that gets entries back:

1. A list returns only if the `Patient` that the revert leaves does not contradict the last one from before the client's change of that list.
2. A `Patient` that makes a person known returns only if import has vacated none of its lists since. The lists' departure times show that also for an interrupted `unbind`.
3. If the `Patient` changes its person and the chart has other steps, the chart is reverted whole or not at all: the `Patient` is deleted, the lists return, and the `Patient` returns. A repetition recognizes that deletion by its actor.

**Rejected.** Making each list a conflict whenever its `Patient` is one. A corrected phone number would then keep a thief's empty allergy list.
Deleting every reverted `Patient` first would hide patients whose person never changed.

**Cost.** One read of the `Patient` for each such chart, one of its history for each list, and for a returning person one read of each named list. Rule 3 adds a write.

## The model's own cost

A seed took 0.3 s on average over `failedSeeds` and 20 others. One seed in a hundred took 10 s: its restore repeats an erasure, which writes all 4,096 shards of an unfinished source.
`limitShards` now narrows that set during the restore, for the new seeds only, because fewer writes would move the kills of the old ones.
A seed then takes 0.1 s with `TMPDIR` in memory and `GOGC=400`. Of that, 57% is the product's encoding and decoding of ledgers with gob, and the model's checks and exports are 11%.

## Campaign

10,700 seeds between 7200000 and 7224499 ran to their end while the fixes were made, and seven failed after the first repairs: five bugs and two errors of the model.
Seeds 7230000 to 7232999 pass with all fixes. At that rate of failures, the remaining 47,000 of the 50,000 that are due will probably find more. They take about 80 minutes of CPU.

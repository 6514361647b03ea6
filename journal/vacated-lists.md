# A restore does not combine a chart's states from before and after a departure

## Problem

A patient's removal empties its lists, and its return fills them. A restore that takes the `Patient` from one state and a list from the other gives "no allergies", or another person's entries.
Three testers each found one more such pair, because only one kind of removal, and one direction, had a check.

## Rule

1. Each write of import that removes an entry from a chart whose `Patient` is removed sets the list's departure time. So [restore adds no `Patient`](restored-persons.md) beside it, whichever command has removed that.
2. After a recovery, a list that a source has emptied before the backup is no answer beside that source's `Patient` if the backup lacks that. Restore skips and marks it, also if it has survived with the same value.
3. `--overwrite` skips a chart if a patient that the backup binds to it is no longer bound to it, and the chart has any entry that no restore of this backup has stored. That needs no clock, and no record that release 0.6.0 lacks.
   If another of the backup's patients has stayed, it skips [only the lists of the one who left](bugs/unbind-makes-other-lists-unrestorable.md).

The model has added [further cases](bugs/restore-and-undo-paired-two-states-of-a-chart.md), mostly of backups that overlapped a command.

A selection that would give one of the first two pairs was already refused.

| Option | Result |
|---|---|
| Skip every chart that a patient has left | `--overwrite` could no longer take back an unbind or an undo in an empty chart, which five tests expect. |
| Restore the list of rule 2 as a tombstone with its sources' marks | The repeated import would suffice, but once the marks are gone it needs the `Patient`'s list types, which release 0.6.0 did not write. |

## The model

`TestNoSequenceOfFaultsGivesAWrongChart` extends the model of `TestNoInterleavingMixesTwoPersons`, which has imports, deletions, confirmations, unbinds and undos of two sources.
It adds exports that overlap a command, `--overwrite` with and without a selection, lost partitions with their restore, moves to a new cluster, erasures, `--keep-stored`, and clients' edits and registrations.
Half of the commands have a kill at a random write, which may take effect later unless a fence has decided it.
After every write it checks what the FHIR API would answer: no chart has two persons, no allergic patient has an empty list, and no erased person is back.

```sh
go test ./internal/admin/fhirimport -run NoSequenceOfFaults -first-seed 6100000 -seeds 2000 -timeout 0
```

It has no archives, and so no history and no `revert`. Its recoveries lose records, but return none to an older value, as `TestNoSequenceOfCommandsReturnsAnErasedValue` does.

## Limits

- Restore returns the [bindings of a chart that it skips](bugs/restored-binding-admits-entries-to-another-persons-chart.md). Only the marks keep two persons from being an answer there.
- A client can store another person beside the entries that `--overwrite` has returned to an empty chart.

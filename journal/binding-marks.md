# A list records its chart's departures and reassignments

## Problem

A backup is no snapshot, and a recovery keeps a random part of a chart. Restore had to guess from a list's entries whether its patient had left.
But a source may replace or remove all entries of a list too, so each guess either skipped healthy charts or returned a `Patient` without its allergies.

## Rule

Import puts two times into a list's provenance:

- The departure time, when it removes the entries of a patient that leaves the chart by an unbind, a move or an undo of a binding.
- The reassignment time, on each list that it writes in the command that changes the chart's person.

Export reads each list with a departure time again after the scan, and so after its `Patient`. It starts again if that time is after its own start.

Restore skips a `Patient` if a list of the backup has a departure after the backup's start, or if a list that has survived a recovery has a later departure and none of its saved entries.
If the `Patient` and the chart's shard are both lost, the second case skips the whole chart, and so does a later reassignment time on a list of any type.

## Format

Two marks of 16 bytes, of the invalid source names `\xfedeparture` and `\xfereassignment`. Earlier releases preserve them, and set none. A blind write drops them.

## Cost

These are counts of reads; the time was not measured.

- An export reads each list with a departure time twice. An unbind makes it start again.
- A restore after a recovery reads the file and each `Patient` once more, and a list of every type for each chart whose `Patient` and shard are both lost. It omits that if no record of the backup's charts or ledgers has survived.
- A restore that skips a `Patient` exits with 1.

## Limits

A command of an earlier release leaves no time, nor does the undo of an import that changed no binding. A list that is created later has no reassignment time. Restore [marks the lists](restored-persons.md) for which it lacks that evidence.

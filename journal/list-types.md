# A Patient names its chart's lists

## Problem

The FHIR API took a known patient's absent list for an empty one. Six writers therefore had to keep an order between a `Patient` and its lists, and a backup, which is no snapshot, could keep none.
Testers found twelve ways in which an allergic patient read as having no allergies.

## Rule

A list that import has recorded in its chart's `Patient` never reads as empty because it is absent.

- The provenance of a `Patient` has a bit for each type of `chart.ResourceTypes` for which a source has a resource, including one that the list could not take.
- Import sets the bits in the write that adds the `Patient`, from the lists that it has just merged and from its ledger. For a later list it updates an existing `Patient`. It never creates the record for that, because a written record changes whom the chart admits.
- An erasure's tombstone of the `Patient` has every bit. No write of a client clears a bit.
- The gateway reads the `Patient` before each empty answer and each create anyway. It now answers 409 for an absent or deleted list whose bit is set.
- A chart's listing describes records, for which a deletion is a true answer. So it reports a gap only for a named list that was never written.

The order of the writes stays. The bits do not cover clients' own lists, the lists of one source that precede another source's `Patient` until their next import, or an outdated empty Bundle, for which see [departures](binding-marks.md).

## Options

| Option | Result |
|---|---|
| Only a stored list is an answer | It fails for every patient without allergies. |
| Every deleted list is an error | Import and erasure also write tombstones of lists that never had an entry. |
| Import reads the 69 lists before it adds a `Patient` | A first import would need over ten times as many reads. |

## Format

Two marks of 16 bytes, with the tags `\xfelisted0` and `\xfelisted1` and a big-endian word each. A word of 0 is omitted. Earlier releases' imports and conditional writes keep them, and their blind writes drop them.
A `Patient` of an earlier release names nothing, and behaves as before until an import has a resource for its chart.

## Cost

An import reads the `Patient` of each chart whose lists it merges, unless the export has that `Patient`. It writes the `Patient` once more when the chart gets a new type, which changes the record's version.
Six servers and the import shared four cores of a busy machine for 3,000 patients with two lists each, in three alternating runs. The differences are within the runs' spread.

| Records per second | Before | After |
|---|---|---|
| First import, 9,000 records | 744, 683, 626 | 746, 703, 673 |
| Incremental import, 3,000 lists | 701, 739, 692 | 652, 764, 604 |

FHIR searches and creates fail on a deleted imported list, and in an erased chart, until somebody stores a Bundle.

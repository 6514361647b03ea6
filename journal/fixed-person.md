# A chart's person never changes

**Rule.** After its first write, a chart's `Patient` record accepts from a client only persons that it already has,
unless the client declares a correction. A chart that has mixed two persons is closed, never repaired in place.

Import used to guess afterwards whether an edit was a correction or another person. No guess can tell a corrected
given name from a twin, but the writer knows.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the check? | In the client library's conditional write, on the value that the write replaces | Servers see only ciphertext. A read before the write would race. |
| What is compared? | `name`, `birthDate`, `gender` and `identifier`, apart from JSON formatting | Import's tolerant comparison: it accepts twins. |
| What follows a deletion or an empty Bundle? | Every `Patient` needs the declaration | A stored digest of the first person: a further format, and a hash of personal data that outlives the deletion. |
| How is a chart closed? | Each record gets an incomplete mark whose owner no import has, and which every write keeps | A deletion: clinicians need the entries. A list of closed charts: one more read for each call. |
| Does the refusal name the successor? | No | A mixed chart has two successors, and a program that followed one would pick a person. |

## Cost and limits

- A plain write of a `Patient` record is now a conditional write, so it reads the stored value.
- A false declaration, and a client of an earlier release, pass the guard. Import's comparison and the
  [departures](departures.md) therefore remain.
- Import writes into a closed chart until its patients are moved. Clients read none of that.

## Evidence

`TestNoUndeclaredWriteGivesAChartAnotherPerson` reads each accepted value with a lenient parser. It showed that a
`Patient` in invalid JSON could follow a deletion. It models one record, without imports or restores.
The client of `TestNoSequenceOfFaultsGivesAWrongChart` tries another person in every chart that has had a `Patient`.
Without the guard, 20 of its 112 seeds fail. It still registers no first `Patient` beside another person's entries.

A test on real processes found two gaps. The guard accepted another person under capitalized member names, which Go's
`encoding/json` reads, or in an array or a nested Bundle, and it accepted a `Patient` without any identifying member.
And the empty lists that closing creates counted as clients' edits, so a move out of a closed chart named 65 of them.

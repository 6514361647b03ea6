# A FHIR API over the lists

## Problem

In a trial of 0.4.0, neither `fhir-kit-client` nor `@medplum/core` could read a patient. With `/v1/records` as their base URL, their `update` succeeded, but stored the resource under a key of its own.
The chart still showed the stopped prescription as active.

## IDs

A read names only a type and an ID, and two sources can use the same ID in one list.

| Option | Result |
|---|---|
| Serve the sources' IDs, with an index record for each | An index needs transactions across records, and colliding IDs would resolve to the wrong drug. |
| `PATIENT.HASH` of the `fullUrl`, and seek a Medication in the chart's four medication lists | The first design. Import puts a Medication into any list that references it, so a miss needs 69 reads, most of them outside a pharmacy's scope. |
| **The same, and a Medication's ID ends in a hash of its list's type** | Chosen. Each request reads one list, and so needs one scope check. |

The hash is one-way. So a reference that a client adds to another list is stored as served, under a base URL of the gateway. Looking it up would need a read outside the token's scope.
If two entries share a `fullUrl`, neither gets the ID that references have: an error is better than the wrong drug.

## Writes

Standard clients send no request ID, and `@medplum/core` repeats every request that gets a 5xx. Each write is therefore an `Update` whose function recognizes its own result:

- A create derives its ID from `Idempotency-Key` and the body, or evaluates `If-None-Exist` on the version that it replaces.
- An update names the hash of the entry. `meta.lastUpdated` always increases, so a late copy of "put on hold" cannot match after somebody has made the order active again.

[Repeated FHIR writes](fhir-repetitions.md) describes the rules for a create without a key, and for a resource that returns to an earlier content.

A JSON Patch would join batches, but cannot express `If-None-Exist` or create the list. On loopback, 200 concurrent creates on one list all succeeded within 1.8 s. With 30 ms between sites
they should take about 7 s of the 10 s timeout; that was not measured. If bursts grow, let the gateway apply the waiting writes of one list in one `Update`.

## Empty results

The first version answered "no allergies" if the list was absent and the chart had a `Patient`. That was wrong during, and after an interruption of, a patient's first import, which wrote lists in the order of their shards.
Two changes fix it, and each has a test that failed before:

| Change | Cost |
|---|---|
| Import writes the `Patient` lists in a last phase. | One more update of each affected ledger shard, so at most 4,096. A first import of 8,000 patients with three other types took 7.6 to 8.2 s instead of 6.0 to 6.1 s, in three alternating runs. |
| A search of an empty list reads it again after it has found the `Patient`. | Three reads instead of two: 2.3 times a GET. 85% of the sample's patients have no allergy list. Reading the `Patient` first would make every search take two. |

Undo and unbind at first used the same order, and restore had none. So a known patient had an empty list while they ran, and after an interruption.
The rule is now that a `Patient` is written after the rest of its chart, and removed before it. The histories of bindings check after every write that a known patient's list is empty only if it is so
before or after the command. That check failed in about 40 of them, and showed these cases:

| Case | Fix |
|---|---|
| Undo, unbind, a move, or an export that deletes a patient | An earlier pass removes the `Patient`. An import without such a removal skips that pass. |
| The undo of a confirming run first removed all its additions, also from the lists of uninvolved patients. | That pass covers only the charts that a patient leaves. |
| A list with a gap was marked only after the merge had added its `Patient`, or after an undo had emptied it. | Marks are set before the merge, and cleared after it. |
| A restore into a cluster that is not suspended | Three passes over the backup: removed Patients, lists, Patients |
| `restore --key Patient/7/Patient` | Refused while the cluster lacks that Patient and one of its lists |
| An import and its undo both ran during one search. | The search repeats until the list has the same version before and after the read of the `Patient`. |

## Validation

A complete validator needs R4's definitions and a terminology service. `schema.go` lists only the elements of the three writable types and their data types.
Its 274 elements were compared once with the declarations of `@medplum/fhirtypes` 5.2.13. Names, types, arrays and the enumerated codes agreed, apart from that package's own additions.
An update is checked only where it differs, because import does not validate, and a clinician must be able to stop any prescription.

## Speed

A search of a 2 KB list took 1.06, 1.09 and 1.10 times as long as a GET of its record, in three runs of 500 alternating requests. The target is 1.2.

A large search is bound by CPU. These are the fastest of five alternating runs on one core, in ms, for 900 Synthea prescriptions (1.1 MB). The slowest runs took up to twice as long, so the small steps are uncertain.

| Step | All returned | `status=active` |
|---|---|---|
| First version: validate once, then only find the values' boundaries | 14.6 | 6.5 |
| Check types and IDs without regular expressions | 10.2 | 6.4 |
| Decode a string without escapes in one copy | 9.5 | 5.2 |
| Find the end of a string in a loop instead of `IndexByte` (dropped) | 9.8 | 5.5 |
| Append members directly, and parse an entry's base URL once | 8.6 | 5.0 |

Through the gateway, a search of 1.1 MB still takes about three times as long as a GET. The text is scanned once for validation, and once for each of four levels of nesting. One combined pass is the next step.

## Checks

- All 433 allergies and prescriptions of a sample of the SMART on FHIR bulk data sets (Synthea) were imported, searched, read, sent back unchanged with JavaScript's numbers, edited and created again.
  The unchanged updates wrote nothing, the edits changed no other byte, and a second import changed nothing.
- Nine callers created and updated for 120 s through two gateways, beside a forging and an equivocating server, while one gateway was killed or paused and up to five servers were paused.
  They repeated their creates after a failure, and their updates after an unknown outcome. 9,465 searches found each of the 1,907 acknowledged creates and 2,634 acknowledged updates that preceded them, none twice, and no refused update.
  The author of the API wrote that check, so an independent one is still due.
- A review found that links had the scheme `http` on a gateway with TLS: net/http does not set `Request.TLS` for the gateway's wrapped connections.

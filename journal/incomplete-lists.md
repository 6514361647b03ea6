# Only a complete resource replaces one, and an incomplete list cannot be read by accident

## The problem

In release 0.4.0, each of these was shown on real processes:

- A resource labelled `REDACTED` replaced the full allergy, which lost its substance.
- A server's marker of a deleted Medication replaced the real one, so a prescription named no drug.
- An update whose subject had only an identifier counted as "no patient", and removed the entry.
- After `--omit-oversized`, an incremental import stored 1 of a patient's 4,501 prescriptions. Import exited with 6, but readers got an ordinary list.
  The next import also turned the list's one conflict into 4,500.

## Incomplete resources

| Option | Result |
|---|---|
| Refuse the export, as for `SUBSETTED` | `SUBSETTED` comes from a parameter of the request, which the operator can correct. A redaction comes from one patient's consent and is in every export, so it would stop a hospital's imports for good. Removing the line by hand would turn it into an omission. |
| Skip the line and count it | The entry may be stale, and nothing would keep that visible. |
| Treat a marker as a deletion | Markers are not standard, so that would remove entries on a guess. |
| **A conflict** | Chosen. The other resources proceed, and the operator decides. |

The ledger keeps an incomplete version among a row's unordered statements. Those already change no list, survive interruptions and undos, and end with the
next ordered version, so this needed one more value of `Presence` and no new path through the merge.

## Where the mark of an incomplete list is

| Option | Result |
|---|---|
| A tag or an OperationOutcome in the Bundle | A reader that does not look for it still gets an ordinary list. Detecting it in the client means parsing every value. A client's edit can drop it, and a list that is nearly 4 MiB has no room for it. |
| Another record | Every read would need a second one, and the two are not atomic. |
| **The envelope's provenance** | Chosen. It is atomic with the value, and conditional writes, patches and backups already preserve it. A read searches at most 2 KiB for an 8-byte tag. |

Each source has its own mark, in the encoding of the marks that record a source's last write. So release 0.4.0 preserves it, although its clients do not check it.
An absent list becomes an empty Bundle, because a patch of a tombstone would answer "not found".

A merge sets and clears the mark in its own write. A list that is too large has no such write, so import marks it afterwards with a write that changes no base.
The ledger has the conflict by then, so the next import marks the list if this one is interrupted.

The first version let an `out-of-date` conflict only keep an existing mark. A model-run tester showed that the undo of the completing import then left the list unmarked,
as was a list that release 0.4.0 had left partial. Any such conflict about a resource that the list lacks now sets the mark.

`--keep-stored` does not clear the mark of a list that is too large: an operator can accept the conflict, but the list still lacks prescriptions.
It does clear the mark for a redacted resource, because the source withholds that on purpose and no later export would end the conflict.

At first, a write that replaced a list without naming its version erased the mark with the rest of the provenance (import-lead-a). Now no client's write removes it:

| Option | Result |
|---|---|
| Read before the write | Import can set the mark between the two. |
| Make every such write conditional | Concurrent writes of one list would no longer replace each other in one version. |
| Refuse the write | The refusal needs a stable base and an entry in the request table, and the operator could not shorten an oversized list. |
| **Copy the marks from the ballot's base** | Chosen, for keys under `Patient/`. An exclusive ballot has a base anyway, so the cost is one transfer of its value. |

A shared ballot has no base. It proves that the record has no request table, but a mark from before the activation of ballots has none either. So only the first write of such a key uses a shared ballot.
With `ReadsBase` set in every unconditional write, 1,500 seeds of the simulator passed.

Import does not mark the lists that an unfinished run has yet to reach, or a chart that an unbound patient only claims. The first are as current as
before that run, and the resources that the second lacks may be another person's. It does mark a bound chart that has missed an export; see bugs/list-that-missed-an-export-reads-as-complete.md.

A read of a marked list costs no more than an ordinary one. These are medians of 21 reads, with the reader and ten servers on three cores:

| List | Go | HTTP | Command |
|---|---|---|---|
| 2 KB | 1.0 ms | 4.1 ms | 24 ms |
| 2 KB, marked | 0.9 ms | 2.8 ms | 24 ms |
| 993 KB | 8.3 ms | 14.5 ms | 35 ms |
| 993 KB, marked | 8.1 ms | 6.9 ms | 33 ms |

## Selecting by status

Of the 180 prescriptions in a Synthea sample, 157 are stopped. With 253 allergies, excluding them reduces the lists from 502,189 to 309,169 bytes.
The first import of 600 copies of that sample took 30.8 to 34.7 s with the exclusion, and 36.1 to 39.7 s without it, in three runs each with the importer and ten servers on ten cores.

| Option | Result |
|---|---|
| Let the server filter with `_typeFilter` | An incremental export of active orders never mentions a stopped one, which stays active in the chart. Import refuses such a manifest. |
| List the statuses to keep | A mistyped `active`, or a forgotten `on-hold` or `unknown`, would remove current orders. |
| **List the statuses to exclude, from a fixed set of ended ones** | Chosen. No mistake keeps an active order out of a list. |

An excluded resource is recorded as having left its list. So the order of exports, conflicts with clients' edits and undo apply as for any move, and an older
export cannot bring the active version back. Its row stays in the ledger of the patient's list, because a ledger of its own would cost one read for each stopped order.

# A list is marked while import withholds a change

## Problem

A conflict was only in the ledger, which no reader sees. A clinician added a note to a prescription, the hospital stopped it, and a search for active prescriptions returned it without a warning until an operator resolved the conflict.

## Rules

1. A list has the source's incomplete mark while a conflict may withhold a resource, an update or a removal: `both-changed`, `unknown-history`, `unknown-order`, `out-of-date`, and an incomplete version. Before, only a missing entry was marked.
2. Notes that clients have appended merge with the source's change, so the most common edit causes no conflict. The ledger has only the digest of the base. So the merge removes the entry's last notes one by one until the digest matches, which proves that nothing else was edited. An undo recognizes the result in the same way, and restores only the merged notes that the entry still has.
3. A client's `meta.lastUpdated` and `meta.versionId` do not keep two versions from agreeing.

## Options

| Option | Result |
|---|---|
| Merge all edits of different members | Rejected. A client's dose and the source's new drug would give a prescription that nobody wrote, and the manual promises a conflict for differing changes. |
| Store the base's text in the ledger | It would make the ledger as large as the lists. |
| A warning in FHIR Bundles only | Readers of the records would not see it, and standard clients ignore it. |

## Cost

Ordinary reads of a list, and `Update` in Go, fail from the import that opens such a conflict until it is resolved. A list with an open conflict of an earlier release gets its mark with the source's next import. A step of an undo log has the additional field `HasMergedNotes`, which earlier releases ignore.

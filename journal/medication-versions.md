# A dose keeps the Medication that it was written for

A prescription's meaning includes its Medication, but a list has one entry for each Medication, which all prescriptions of a source share.

## The rule

When a merge changes the content of a Medication, each entry of the source that references it either follows or is pinned (merge/medication_versions.go).

An entry follows if it has the source's current content, apart from appended notes, and nothing shows that it was written for the earlier Medication.
Such evidence is a versioned reference, an open statement of unknown order, or in an undo, a run after the undone one.
In an undo the converse can happen too: the prescription returns to its earlier state, and a later run has stated the Medication. That entry is pinned to the Medication in the undo log, also if the undone run removed that from the list.

A pinned entry gets contained copies of its earlier Medications, so every reader resolves it correctly, also one that reads the record.
Its base becomes a digest that no resource has, so the ordinary merge reports `both-changed` and marks the list. Each resolution then gives a pair that somebody has written or approved.
The base derives from the pinned entry, so an undo recognizes an unedited one and puts the reference back. No format changes.
If a restored ledger lacks that base, the copy's ID shows the pin, and the entry becomes an `unknown-history` conflict. That also repeats the conflict of a pin that an operator had kept. Seeds 224 and 575 of the operator model found that case.
Seed 243 found that `--take-source` returns to the base from before the pin, which a repeated undo took for a later edit; `isRevertedFurther` tells them apart.

A reference to a version that the list lacks is a conflict. The merge that replaces the referenced version with one of equal content accepts that conflict, as `--keep-stored` would.
The acceptance names the Medication's content, so it ends when that changes.
A `medicationReference` that only gains the version which the list has is no change of the source, because releases up to 0.6.0 removed the version. An edited entry stays as it is.

The FHIR API includes the content of the referenced Medications in a resource's version, which covers a change between a client's read and its update.

## Rejected

- **A conflict that holds the Medication back.** The list's other prescriptions would get their new doses with the old strength, and no single resolution suits both kinds.
- **Pinning without a conflict.** It would hide the source's correction of a drug, with exit code 0.
- **Copying the Medication in each FHIR update.** An update would store something other than what was sent, and edits through the records would stay unprotected.

## Limits

- Any change outside `meta` counts, also that of a narrative, and so does any edit of the prescription, also that of its status. The ledger has only the digest of the source's version.
- For the same reason, `--take-source` needs an export with the prescription if the entry was edited.
- An equal version is known only in the merge that replaces it. A later prescription that references it is a conflict, and so is an earlier one after an undo of that merge which leaves another version.
- An entry that a client has added is never rewritten (s1fhir-9). The API refuses a new reference to a Medication, but the record interfaces do not interpret values.
- A deleted Medication is reported as missing and pins nothing. If the source later reuses its ID, edited entries follow (s1fhir-3).
- A prescription that changes while the change of its Medication is withheld gets the earlier Medication (s1fhir-1, s1fhir-4).

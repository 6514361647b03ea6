# A dose keeps the Medication that it was written for

A prescription's meaning includes its Medication, but a list has one entry for each Medication, which all prescriptions of a source share.

## The rule

Every merge of a list ends with one check of every entry, whoever wrote it (`pinMedications` in merge/medication_pins.go). Import, undo, resolutions and departures all pass through it.
The check asks which Medications the entry's last author saw, and pins the entry if the merged list has others. It resolves references with the FHIR API's own function, so it checks what readers get.

| The entry's last author | What that author saw |
|---|---|
| The source, in this merge | The source's newest Medication. That differs from the list's if a client has edited that, or if the Medication's own record withholds a version. |
| The source, earlier, and the entry follows | Whatever the source has now |
| An undo, which restores an earlier text | The Medication before the undone run: from the undo log, or else from the row's history |
| Anybody else: a client, another source, an operator, an earlier release | The list's Medication before this merge, which a replacement or a removal ends. If the list lacked it, the last one that the list had, or for an edited entry of the source, none. |

An entry follows if it has the source's current content, apart from appended notes, and nothing shows that it was written for the earlier Medication.
Such evidence is any of these:

- A versioned reference, or a row that only release 0.6.0 or an earlier one has stated, because those removed the version. The latter counts only if the drug or its strength changes.
- An open statement of unknown order, or an operator's rejection of one. The row remembers that until an ordered export states the resource.
  It also remembers an undo that has pinned the entry or has reverted only the row, because a client can write an earlier list.
- An unfinished import that is later than the row's last run. While that or an open statement may have a newer prescription, no pin of it ends.
- In an undo, a run after the first one whose change of the Medication the undo takes back.

A versioned reference names what its author saw, also in an entry that the merge writes. No copy has another version than its reference names, unless that pair was accepted.
A copy's ingredient that the list lacks becomes an unknown one.

The last row is an induction: a client's write applies to the list as it is, and each later merge either leaves the Medication or pins the entry. So the ledger needs no record of what each author saw.
If import knows that the version differs but lacks its text, the copy is a Medication that names no drug. No resolution can then serve a wrong strength.

Two earlier fixes each guarded one sequence: a replaced Medication beside an edited entry, and an undo. Testers then found s1fhir-1, -3, -4 and -9.
`TestEachDoseIsServedWithAMedicationThatItsAuthorSaw` now compares every served dose with what its authors saw, over random imports of two sources, deletions, redactions, kills, undos in any order, resolutions, FHIR updates and patches.
It failed for 23 of its 60 seeds before this rule. Longer campaigns then found three omissions of the first version:
a Medication with an ingredient is an entry with an author too (seeds 164, 948 and 4437); an undo repeats the steps of earlier undos, so each entry needs the state before its own run (2064 and 8572);
and a Medication that the list lacks can still be another version than its author saw (299, 3037 and 5270).
`TestEachDoseKeepsItsMedicationDespiteIrregularExports` adds versioned references, undated exports, partial resolutions and killed imports that nobody repeats, which [further finds](bugs/dose-follows-a-medication-without-evidence.md) took.

A pinned entry gets contained copies of its earlier Medications, so every reader resolves it correctly, also one that reads the record.
Its base becomes a digest that no resource has, so the ordinary merge reports `both-changed` and marks the list. Each resolution then gives a pair that somebody has written or approved.
The base derives from the pinned entry, so an undo recognizes an unedited one and puts the reference back.
A pin of the source's own new version has another such base, and is provisional: when the source states the prescription or its Medication again, the merge puts the reference back and checks again.
A pinned entry of a client has no row and no conflict. It is what the FHIR API demands of a new prescription, and an undo leaves the copy.
If a restored ledger lacks that base, the copy's ID shows the pin, and the entry becomes an `unknown-history` conflict. That also repeats the conflict of a pin that an operator had kept. Seeds 224 and 575 of the operator model found that case.
Seed 243 found that `--take-source` returns to the base from before the pin, which a repeated undo took for a later edit; `isRevertedFurther` tells them apart.

A reference to a version that the list lacks is a conflict. The merge that replaces the referenced version with one of equal content accepts that conflict, as `--take-source` would.
`--keep-stored` pins the entry to an unknown Medication, so that the cautious resolution never serves another version.
The acceptance names the Medication's content, so it ends when that changes.
A `medicationReference` that only gains the version which the list has is no change of the source, because releases up to 0.6.0 removed the version. An edited entry stays as it is.

The FHIR API includes the content of the referenced Medications in a resource's version, which covers a change between a client's read and its update.

## Rejected

- **A conflict that holds the Medication back.** The list's other prescriptions would get their new doses with the old strength, and no single resolution suits both kinds.
- **Pinning without a conflict.** It would hide the source's correction of a drug, with exit code 0.
- **Marking every list that references a withheld Medication.** One redacted Medication would block all its patients, whose pairs are still right, and `--keep-stored` would then serve the wrong pair.
- **A check by the reader.** Each entry would have to store the digest of its Medication, which changes the source's bytes, and entries of earlier releases and of the record interfaces would have none.
- **Copying the Medication in each FHIR update.** An update would store something other than what was sent, and edits through the records would stay unprotected.

## Limits

- Any change outside `meta` counts, also that of a narrative, and so does any edit of the prescription, also that of its status. The ledger has only the digest of the source's version.
- For the same reason, `--take-source` needs an export with the prescription if the entry was edited.
- An equal version is known only in the merge that replaces it. A later prescription that references it is a conflict, and so is an earlier one after an undo of that merge which leaves another version.
- A write of the records is taken to have seen the list that it applies to, and the check cannot find a pair that an earlier release has separated; see [unseen-medication](bugs/dose-meets-a-medication-that-its-author-did-not-see.md).

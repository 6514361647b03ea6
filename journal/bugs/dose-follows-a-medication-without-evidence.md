# A dose followed a Medication without evidence that they belong together

- **IDs:** s2client-1, s2client-2, s2client-6, s2client-7, s2client-10, s2client-14, s2client-19. **Promises:** I4, I11, I12, FH4, FH16. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptoms and causes:** Each served a dose with another strength, without a conflict.

  | ID | Case | Cause |
  |---|---|---|
  | s2client-1, s2client-6, s2client-19 | An undo returns a dose, a second undo repeats the first one's steps, or a client rolls the list back. | Found before every merge checked every entry. That check covers them; an undone `--take-source` then names no drug. |
  | s2client-2 | One export changes an order of `/_history/1` and its Medication. | A written entry was taken to belong to the source's newest Medication. |
  | s2client-7 | An operator keeps an order against an undated export, and takes that export's Medication later. | Only the current command's resolutions counted. |
  | s2client-10 | An order of `/_history/1` was imported before the upgrade. | The earlier release removed the version. |
  | s2client-14 | Two changes of a Medication are undone, the earlier one first. | The order's run was compared only with the last undone run. |
- **Fix:** [The rule](../medication-versions.md) has more kinds of evidence against following. The extended model and the tester's fuzzer then found more cases:
  `--take-source` ended a pin although a newer prescription might exist, a pin copied another version than its reference named, a copy's missing ingredient got the next version to arrive,
  an undo ignored an unfinished import, and a client's write of an earlier list removed the evidence of an undo.
  Two former limits are conflicts now: `--keep-stored` of a reference to another version, and the first arrival of an edited entry's Medication.
- **Tests:** medication_history_test.go has each case, and `TestEachDoseKeepsItsMedicationDespiteIrregularExports` is the model.
- **Cost:** After the upgrade, a changed drug or strength is a conflict for each prescription that no export has stated since. One complete export avoids that.
  A row and a source's state have one more field each. Release 0.6.0 ignores and drops both, which forgets a kept order and repeats that precaution.

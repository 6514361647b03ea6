# An erasure made another patient's entries unrestorable

- **ID:** s2chart-5. **Promises:** X1, X5. **Status:** partly fixed.
- **Found by:** a model-run tester of import, restore and erasure.
- **Symptom:** A backup had a patient in another person's chart. After that patient's move and erasure, no restore returned the allergy that a clinician had recorded for the chart's owner.
- **Cause:** Restore skipped each whole list that had an entry of an erased patient.
- **Fix:** It restores the list without those entries and their Medications, and with its own mark, because clients' entries may be about either person. The backup's ledger names the entries. An entry without a source's `fullUrl` is matched by its content or its ID.
  It still skips a list of which nothing would remain.
- **Test:** `TestRestoreReturnsASharedListWithoutTheErasedPatientsEntries`, `TestRestoreReturnsAPatientListWithoutTheErasedPatientsEntry` and `TestRemovalOfErasedEntriesCoversUnmarkedEntriesAndMedications`.
- **Cost:** Each such list needs `restore --keep-stored`, also if only imports have written it.
- **Second fix:** A client's `Patient` stays if it has another name and another birth date than the erased patient's binding in the backup (`TestRestoreReturnsAPatientThatReplacedTheErasedPatientsEntry`).
- **Still open:** Any other client's `Patient` may be the erased one with a corrected name or birth date, and a patient map may have changed its ID. Restoring it could undo the erasure, so restore skips and marks that list. `TestKnownBugRestoreSkipsAPatientThatMayBeTheErasedOne` is an expected failure.

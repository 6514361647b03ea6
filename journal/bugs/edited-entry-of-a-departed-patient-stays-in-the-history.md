# A departed patient's edited entry stayed in the history

- **ID:** s1erase-6. **Status:** fixed.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** `import unbind` keeps an entry that a clinician has edited. After its removal, and even after the patient's erasure, a client read it with `get --version --allow-incomplete`.
- **Cause:** The departure records the list's current version as the first without the patient, and nothing advances it when the conflict closes.
- **Fix:** A list with a departure withholds its incomplete versions too (`TestHistoryWithholdsAnEditedEntryOfAPatientWhoHasLeftTheChart` in test/e2e).
  The departure also records whether a conflict has kept an entry. The erasure then fails until that conflict is resolved, and destroys all earlier values of the list (`TestErasureDestroysAnEditedEntryInTheFormerChart`).
- **Cost:** The withheld versions include those with an unrelated conflict, which `revert` does not restore either. The erasure also destroys that list's history since the entry's removal. A departure has one more field.

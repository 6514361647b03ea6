# A departed patient's edited entry stays in the history

- **ID:** s1erase-6. **Status:** fixed for clients, open for the erasure.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** `import unbind` keeps an entry that a clinician has edited. After its removal, and even after the patient's erasure, a client read it with `get --version --allow-incomplete`.
- **Cause:** The departure records the list's current version as the first without the patient, and nothing advances it when the conflict closes.
- **Fix:** A list with a departure withholds its incomplete versions too (`TestHistoryWithholdsAnEditedEntryOfAPatientWhoHasLeftTheChart` in test/e2e).
- **Cost:** That includes the versions with an unrelated conflict, which `revert` does not restore either.
- **Open:** The erasure leaves those versions in the archives, where the administrator reads them. It needs a new departure once the last remaining entry has gone. `TestErasureDestroysAnEditedEntryInTheFormerChart` in test/e2e is expected to fail.

# A departed patient's edited entry stays in the history

- **ID:** s1erase-6. **Status:** open.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** `import unbind` keeps an entry that a clinician has edited. After its removal, and even after the patient's erasure, a client reads it with `get --version --allow-incomplete`.
- **Cause:** The departure records the list's current version as the first without the patient, and nothing advances it when the conflict closes.
- **Plan:** Record the departure of a list again when its last remaining entry has gone. No fix was attempted.
- **Test:** `TestHistoryWithholdsAnEditedEntryOfAPatientWhoHasLeftTheChart` in test/e2e is expected to fail.

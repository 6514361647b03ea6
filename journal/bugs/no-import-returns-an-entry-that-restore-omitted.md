# No import returns an entry that restore has omitted

- **ID:** s2import-1. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A patient is moved into another chart by mistake, and that chart is erased. A restore of an earlier backup omits his penicillin allergy, and keeps a clinician's entry. He is confirmed in his chart again. Complete exports then exit with 0 and add nothing, and after `restore --keep-stored` the list is served without the allergy. A second `erase` of the same chart does this to a backup from after his return, without any confirmation.
- **Cause:** `RemoveErasedEntries` in `fhirimport/restore_erased.go` changes the list but not its restored ledger, so the merge takes the missing entry for a client's deletion.
- **Proposed rule:** Remove the rows with the entries, or make them `out-of-date`. A repeated erasure must not cover a patient who has been confirmed elsewhere since the first.
- **Test:** `TestKnownBugNoImportReturnsAnEntryThatRestoreHasOmitted`.

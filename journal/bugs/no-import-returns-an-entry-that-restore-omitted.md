# No import returns an entry that restore has omitted

- **ID:** s2import-1. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A patient is moved into another chart by mistake, and that chart is erased. A restore of an earlier backup omits his penicillin allergy, and keeps a clinician's entry. He is confirmed in his chart again. Complete exports then exit with 0 and add nothing, and after `restore --keep-stored` the list is served without the allergy. A second `erase` of the same chart does this to a backup from after his return, without any confirmation.
- **Cause:** `RemoveErasedEntries` in `fhirimport/restore_erased.go` changes the list but not its restored ledger, so the merge takes the missing entry for a client's deletion.
- **Fix:** Such a list no longer names a write of that source, as after a blind write, and counts as differing from a copied ledger. So the source's next import visits it. In a list that a client has edited, each omitted entry is an `unknown-history` conflict, whose mark `--keep-stored` does not remove. `--take-source` with an export returns the entry.
- **Rejected:** Naming the write before the first omitted entry needs no resolution, but returns the later entries that a client has deleted.
- **Test:** `TestImportReportsAnEntryThatRestoreHasOmitted`.
- **Cost:** The sources of such a backup get a `restored` conflict in a new cluster. The list's conflicts open also if the patient stays erased; an unbind ends them.
- **Second fix:** A repeated erasure covered a patient who had been confirmed elsewhere since the first. Restore now ignores the patients that the backup's own list has under a finished erasure of the same chart (`TestRepeatedErasureCoversNoPatientThatWasConfirmedElsewhere`).

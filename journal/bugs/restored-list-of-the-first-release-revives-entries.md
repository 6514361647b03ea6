# A list restored from a backup of release 0.1.0 kept entries that the source had removed

- **ID:** backup-4. **Promises:** U3, I4. **Status:** fixed.
- **Found by:** a model-run tester of backup, restore and upgrade.
- **Symptom:** After "Undo wrong writes" and the repeated imports, a deleted and a moved allergy stayed in the list, and every command exited with 0.
- **Cause:** Adoption gave an entry a base only if its row was unseen or present. The zero base of a removed resource counts as merged.
- **Fix:** An adopted entry also gets its base if import once merged that version. Any other entry that has returned to such a list is an
  `unknown-history` conflict.
- **Test:** `TestRestoredListOfTheFirstReleaseRevivesNoEntrySilently` in internal/admin/fhirimport.
  The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

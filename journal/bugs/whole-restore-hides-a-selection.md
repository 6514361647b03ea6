# A whole restore closed `restored-ledger` although a list came from another backup

- **ID:** tools2-7. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** After `--prefix` of a newer backup and then all of an older one, an allergy that the source moved stayed in the wrong chart, without a conflict.
- **Cause:** A selection left no trace for a source without a state, and a whole restore replaced the state together with its conflict.
- **Fix:** A selection opens the conflict for every source of its backup, and records the backup's time in the state. A whole restore closes the conflict only if no other backup's time remains.
- **Test:** `TestWholeRestoreKeepsTheConflictOfAListFromAnotherBackup` in internal/admin/fhirimport; mutation `restore-forgets-a-selection`. The reproduction and its control pass.
- **Cost:** A source's state has one more field, which earlier releases ignore. The conflict also stays if the selection came from an older backup.
- **Failed attempts:** None.

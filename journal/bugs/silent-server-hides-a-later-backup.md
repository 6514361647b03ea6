# With one server down, restore omitted its finding about the backup

- **ID:** recovery6-6. **Promises:** B3. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** The error named only the silent server and advised `--accept-data-loss`, although a later backup existed.
- **Cause:** The check of the servers returned before the check of the backup.
- **Fix:** `restore` runs both checks and reports both errors.
- **Test:** `TestSilentServerHidesNoLaterBackup` in test/e2e. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

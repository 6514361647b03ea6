# An export that started in an outage took its epoch and value key from an old map

- **ID:** tools2-1. **Promises:** X7, K11, M8. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** From a restored admin directory, the later backup lost to an earlier one, and the replaced key decrypted it.
- **Cause:** Export ignored the error of the read from which it should have learned the map.
- **Fix:** Export first lists one partition, which servers refuse under an old map, and fails if it cannot.
- **Test:** `TestExportLearnsTheMapAlthoughItsFirstReadsFail` in internal/admin/backup; mutation `export-trusts-its-initial-map`. The reproduction and its control pass.
- **Cost:** One partition is listed twice.
- **Failed attempts:** Failing with the read was rejected: one undecided record of import would then prevent even an incomplete backup.

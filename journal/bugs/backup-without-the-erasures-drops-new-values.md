# A backup without the list of erasures dropped new values silently

- **ID:** omitted-erasures. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, as a lead.
- **Symptom:** A backup had a new value of an erased key, but its list of erasures was omitted or damaged. Restore skipped the value, and named no key.
- **Cause:** Restore took the missing list for an empty one, so every erasure seemed to follow the backup.
- **Fix:** Restore still skips those values, but names them and exits with 1.
- **Test:** `TestRestoreNamesTheValuesThatItSkipsWithoutTheBackupsListOfErasures` in internal/admin/fhirimport.
- **Cost:** The values that such a backup has from before an erasure are named too.

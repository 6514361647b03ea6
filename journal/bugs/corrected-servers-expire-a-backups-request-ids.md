# The correction of slow servers expired a backup's request IDs

- **ID:** s2disk-7. **Promises:** C8, C10, F4. **Status:** fixed. It was new since cde44df9. **Found by:** a model-run tester of old disks and request IDs.
- **Symptom:** The servers were 16 minutes slow at a PUT, and were corrected. After an export, lost disks and a restore, a repeated PUT erased five edits.
- **Cause:** `export` and `settle` dropped the table's stamp, and kept the slow servers' times.
- **Fix:** Both add the lead that the writer's clock had at the stamp.
- **Test:** `TestBackupOfSlowMembersHasTheWritersTimes` in internal/protocol/requesttable.
- **Cost:** If that writer's clock was fast, a restored ID can stay for up to 30 more minutes.

# A surviving Patient got the backup's emptied list

- **ID:** s2client-17. **Promises:** FH4, FH6. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** Patients were unbound, backed up and returned by an undo. After lost disks, those whose `Patient` had survived had no allergies.
- **Cause:** Restore looked for a departure only in the surviving list, and not in the backup's.
- **Fix:** Restore [skips and marks](../restored-persons.md) such a list. A repeated restore keeps that mark, although the marked list has the backup's value.
- **Failed attempt:** The source's own mark. Its next import cleared that if the ledger had lost the return too.
- **Test:** `TestRestoreAfterLostDisksMarksAVacatedListWhosePatientHasReturned`.
- **Cost:** Such a restore exits with 1, and the list needs a complete export and `restore --keep-stored`.

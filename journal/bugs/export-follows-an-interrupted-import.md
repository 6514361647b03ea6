# The export after an interrupted import hid its missing changes

- **IDs:** s2client-5, s2client-16. **Promises:** I4, I19, I20, FH4. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** An import was killed, and the next day's export was imported. Old doses got the killed export's new strength, and patients whose first allergy it had read as having none.
- **Cause:** A run's period counts as imported before its first list is written, and only an unfinished run with Patients stopped later exports.
- **Fix:** An unfinished import is a gap, so a later export must be complete or have `--allow-gap`. Beside an accepted gap, no entry that the unfinished run may have changed [follows a Medication](../medication-versions.md).
- **Rejected:** Leaving the run out of the coverage. That misses a type of which the killed export had the first resources, and the message would not name the run.
- **Tests:** `TestExportAfterAnInterruptedOneIsRefused` and `TestDoseThatAnInterruptedImportMayHaveChangedFollowsNoMedication`.
- **Cost:** A source's schedule stops until the import is repeated or a complete export replaces it, also for a run that an earlier release left unfinished.

# `--keep-stored` confirms another person if the stored Patient has no name or birth date

- **ID:** import6-7. **Promises:** I11. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The other person's complete export replaces the chart's allergies, with exit code 0.
- **Cause:** `mayBeCorrectedPatient` takes two Patients that cannot be compared for a match.
- **Fix:** None yet.
- **Test:** `TestKnownBugKeepStoredOfANamelessPatientConfirmsNothing` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.

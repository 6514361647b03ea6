# `--keep-stored` confirms another person if the stored Patient has no name or birth date

- **ID:** import6-7. **Promises:** I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The other person's complete export replaces the chart's allergies, with exit code 0.
- **Cause:** `mayBeCorrectedPatient` takes two Patients that cannot be compared for a match.
- **Fix:** It requires an equal name or birth date.
- **Test:** `TestKeepStoredOfANamelessPatientConfirmsNothing` in internal/admin/bulk; mutation `nameless-patient-matches`. The find's reproduction and
  its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

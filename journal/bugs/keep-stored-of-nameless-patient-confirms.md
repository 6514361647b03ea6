# `--keep-stored` confirms another person if the stored Patient has no name or birth date

- **ID:** import6-7. **Promises:** I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The other person's complete export replaces the chart's allergies, with exit code 0.
- **Cause:** `mayBeCorrectedPatient` takes two Patients that cannot be compared for a match.
- **Fix:** That flag confirms no identity; see bugs/keep-stored-admits-other-person.md.
- **Test:** `TestKeepStoredOfANamelessPatientConfirmsNothing` in internal/admin/fhirimport; mutation `keep-stored-confirms-an-identity`. The find's reproduction and
  its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

# A Patient without a name and birth date ends `other-person`

- **ID:** import6-8. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The source blanks its disputed Patient, and its allergy enters the other person's chart with exit code 0.
- **Cause:** `checkPatients` prefers the entry's empty person to the one that the row has recorded.
- **Fix:** The row's person counts if the entry has none.
- **Test:** `TestBlankPatientEndsNoDisputeBetweenSources` in internal/admin/fhirimport; mutation `blank-patient-ends-other-person`. The find's reproduction
  and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

# A Patient without a name and birth date ends `other-person`

- **ID:** import6-8. **Promises:** I7, I11. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The source blanks its disputed Patient, and its allergy enters the other person's chart with exit code 0.
- **Cause:** `checkPatients` prefers the entry's empty person to the one that the row has recorded.
- **Fix:** None yet.
- **Test:** `TestKnownBugBlankPatientEndsNoDisputeBetweenSources` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.

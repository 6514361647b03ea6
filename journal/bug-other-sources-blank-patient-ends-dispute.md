# `other-person` ends when the other source blanks its Patient

- **ID:** identity-lead-1. **Promises:** I7, I11. **Status:** open.
- **Found by:** reading the fix of import6-8.
- **Symptom:** South puts a second person into north's chart. North then supplies its Patient without a name and birth date. South's next allergy
  enters the chart, although nobody has confirmed the identity.
- **Cause:** `checkPatients` finds the conflict anew in each merge, from the other entries of the list. Only north's ledger still has that person.
- **Fix:** None yet. The dispute should be stored, and end only with a confirmation or once the source's Patient has left the chart.
- **Test:** `TestKnownBugBlankPatientOfAnotherSourceEndsADispute` in internal/admin/bulk, an expected failure. It was not run on real processes.
- **Cost:** None.
- **Failed attempts:** None.

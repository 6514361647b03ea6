# `other-person` ends when the other source blanks its Patient

- **ID:** identity-lead-1. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** reading the fix of import6-8.
- **Symptom:** South puts a second person into north's chart. North then supplies its Patient without a name and birth date. South's next allergy
  enters the chart, although nobody has confirmed the identity.
- **Cause:** `checkPatients` finds the conflict anew in each merge, from the other entries of the list. Only north's ledger still has that person.
- **Fix:** For a blank Patient of another source, it takes the person from that source's ledger.
- **Test:** `TestBlankPatientOfAnotherSourceEndsNoDispute` in internal/admin/fhirimport; mutation `other-sources-person-is-ignored`. It was not run on real processes.
- **Cost:** One read of each other source's ledger for such a list.
- **Failed attempts:** None.

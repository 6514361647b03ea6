# The removal of an unmerged Patient admits its export

- **ID:** bulk18-1. **Promises:** I4, I7. **Status:** open.
- **Found by:** a model-run tester of import.
- **Symptom:** B is mapped to a chart whose Patient record is no Bundle, and a client stores A there. An export that deletes B's Patient, or has it without a name, puts B's allergy into that chart, with exit code 0.
- **Cause:** From reading: `hidesOtherPerson` requires `Ledger.IsDisputed`, so the unmerged version is discarded without a comparison.
- **Fix:** None.
- **Test:** The expected failure `TestKnownBugRemovalOfAnUnmergedPatientAdmitsItsExport` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** No fix was tried.

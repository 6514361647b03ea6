# The removal of an unmerged Patient admits its export

- **ID:** bulk18-1. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** B is mapped to a chart whose Patient record is no Bundle, and a client stores A there. An export that deletes B's Patient, or has it without a name, puts B's allergy into that chart, with exit code 0.
- **Cause:** From reading: `hidesOtherPerson` requires `Ledger.IsDisputed`, so the unmerged version is discarded without a comparison.
- **Fix:** [Bindings](../import-bindings.md). The claim is rejected before any merge, and the binding keeps the person after the Patient is deleted.
- **Test:** The history "a claim to an unreadable Patient record stays rejected" in internal/admin/fhirimport/testdata/bindings.
- **Cost:** None.
- **Failed attempts:** None.

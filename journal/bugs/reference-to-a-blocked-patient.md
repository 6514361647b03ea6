# A reference to a blocked patient names a stranger

- **ID:** s3client-20. **Status:** fixed for a patient that is blocked when the reference is imported. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** Import blocks a row of the patient map, but another patient's `asserter` names that row's chart.
- **Cause:** References are rewritten while the export is read, and the bindings are decided from the result.
- **Fix:** The plan keeps the source's ID of each mapped reference. When it hands a list to the merge, after the bindings, a reference to a blocked patient gets the form of an unmapped one, and the resource its new digest.
  The export's identity is unaffected, because it comes from the input. Importing the export with the confirmation or the corrected map gives the reference its chart. The same holds without a map.
  A `Patient` keeps its references to a blocked patient's bound chart, because another text would reopen a resolved merge.
- **Cost:** A resource that is imported during the block is updated again after it, which [conflicts with an edit](blocked-asserter-makes-an-edited-list-unreadable.md). While a source without a map has a blocked patient, import parses each resource once more.
  With that and the fix of s3late-3, a dry run of 36,000 resources took 11.3 to 12.0 CPU seconds instead of 10.6 to 11.5, in three alternating runs on a busy machine.
- **Open:** A reference that is imported before any resource of its patient follows the map. That import has the same input and state whether the row is right or wrong.
  Withholding every reference to an unbound patient would leave correct ones unresolved, and a merge into such a chart unmarked. A later block cannot find the reference, because no record lists a patient's mentions.
- **Tests:** `TestReferenceToABlockedPatientNamesNoChart` and the others in `blocked_references_test.go`. `TestReferenceFromBeforeThePatientsBlockNamesNoChart` is expected to fail.

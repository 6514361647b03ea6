# A client's deletion ended an `other-person` of release 0.3.0

- **ID:** import8-1. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** After the upgrade, the other person's allergy entered the chart with exit code 0.
- **Cause:** That release recorded no persons, and the merge ignored its open conflict.
- **Fix:** `recoverDisputes` records an unknown other Patient, which stays until a known one replaces it or the source's Patient leaves.
- **Test:** `TestDeletionEndsNoDisputeOfThePreviousRelease` in internal/admin/fhirimport. The mutations are in
  internal/harness/mutation/import_recorded_person.go.
- **Cost:** In a list that a client has written, that conflict may need `--confirm-identity` although a source has corrected its Patient.
- **Failed attempts:** None.

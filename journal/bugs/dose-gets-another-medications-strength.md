# A dose was served with a strength that it was not written for

- **IDs:** s1client-1, s1client-2, s1client-9, s1client-10. **Promises:** I4, I11, I12, FH13, FH16. **Status:** fixed.
- **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** The API served "5 tablets" of warfarin 5 mg, although that dose was written for 1 mg. It followed a conflict that kept the prescription (1), an edit of the dose before or after the Medication's import (2),
  an undo of the Medication that a later run's prescription survived (9), and a new version of a Medication that was referenced as `/_history/1` (10).
- **Cause:** Versions, conflicts and undo treated a prescription and its Medication separately. Import also removed the version from the reference.
- **Fix:** [One rule](../medication-versions.md) pins such an entry to its earlier Medication and reports it. Import keeps a reference's version, and reports one that the list lacks. The API's version covers the Medication.
- **Tests:** medication_version_test.go in internal/admin/fhirimport, and `TestUpdateFailsAfterAChangeOfItsMedication` in internal/fhirapi. The operator model now expects the conflict.
- **Cost:** More conflicts, each of which marks its list. The versions of prescriptions that reference a Medication change once with the upgrade.
  A prescription with a versioned reference changes once at its next export, unless a client has edited it.
- **Failed attempt:** Pinning also at a Medication's removal made an undo lose the Medication of a kept prescription.

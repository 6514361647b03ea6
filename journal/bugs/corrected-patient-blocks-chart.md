# A clinician's correction of a Patient could not be kept, and withheld new allergies

- **ID:** import2-5, clients4-14. **Promises:** I8, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The only accepted resolution erased the correction.
- **Cause:** The fix of import-1 compared the source's Patient only with the edited entry.
- **Fix:** A row records hashes of the source's name and birth date. While one of them stays, a difference is an ordinary `both-changed`. A row of an
  earlier release has none, so its edited entry is still `patient-replaced`, but `--confirm-identity` keeps the correction and stores the withheld
  resources.
- **Test:** `TestClientsCorrectionOfAPatientIsAnOrdinaryEdit`, `TestCorrectionOfAPatientFromAnUnorderedExportIsAnOrdinaryEdit` and
  `TestCorrectionOfAPatientWithoutARecordedPersonCanBeKept` in internal/admin/fhirimport; mutations `row-forgets-its-person` and
  `corrected-patient-cannot-be-kept`. The find's reproduction and its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores.
- **Failed attempts:** The hashes alone left the fault in older rows, and in each row whose `unknown-order` version was taken, because that cleared
  them.

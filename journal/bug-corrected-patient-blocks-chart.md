# A clinician's correction of a Patient could not be kept, and withheld new allergies

- **ID:** import2-5. **Promises:** I8, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The only accepted resolution erased the correction.
- **Cause:** The fix of import-1 compared the source's Patient only with the edited entry.
- **Fix:** A row records hashes of the source's name and birth date. While one of them stays, a difference is an ordinary `both-changed`.
- **Test:** `TestClientsCorrectionOfAPatientIsAnOrdinaryEdit` in internal/admin/bulk; mutation `row-forgets-its-person`. The find's reproduction and
  its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores. An older row gets it when an export next has that Patient unchanged or updates
  it; until then the fault remains for it.
- **Failed attempts:** None.

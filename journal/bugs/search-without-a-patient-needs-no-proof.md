# A search in a chart without a Patient needs no proof

- **ID:** s3late-2. **Promise:** FH4. **Status:** open. **Found by:** a model-run tester of the fixes of import and FHIR searches.
- **Symptom:** A source had exported only food allergies, and no `Patient`. A search for medication allergies had the total 0, and with the `Patient` it failed. The total was also 0 after a complete export of Patients had omitted the patient. Release 0.6.0 has this bug too.
- **Cause:** `readPatientStatus` turns an unknown patient into empty evidence if the list has an entry, and `CheckList` accepts that.
- **Rule that would fix it:** Without a `Patient`, a search without a match needs the proof from the sources of the list's entries, and fails if one of them has omitted the patient.
- **Test:** `TestSearchWithoutAMatchNeedsProofAfterThePatientsOmission`, which is expected to fail.

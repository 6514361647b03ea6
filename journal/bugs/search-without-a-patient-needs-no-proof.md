# A search in a chart without a Patient needs no proof

- **ID:** s3late-2. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of the fixes of import and FHIR searches.
- **Symptom:** A source had exported only food allergies, and no `Patient`. A search for medication allergies had the total 0, and with the `Patient` it failed. The total was also 0 after a complete export of Patients had omitted the patient. Release 0.6.0 has this bug too.
- **Cause:** `readPatientStatus` turned an unknown patient into empty evidence if the list had an entry, and `CheckList` accepted that.
- **Fix:** Without a `Patient`, a search without a match needs `CoversChartWithoutPatient`: each source of the list's entries exports no Patients, and has an unbroken chain of the type for its whole server. Otherwise the patient is unknown.
- **Cost:** Such a search reads each of those sources' states. It always gets 404 for a source that exports a `Group` without Patients, as that source's empty lists do: a stored scope does not tell a `Group` from a filter.
- **Rejected:** Failing every such search would break `clinical-status=active` for a source that has no Patients to export.
- **Test:** `TestSearchWithoutAMatchOrAPatientNeedsTheProofOfTheListsSources` in test/e2e, and `TestOnlyAnUnfilteredExportWithoutPatientsCoversAChartWithoutAPatient`.

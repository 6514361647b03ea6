# A patient who joined a Group read as having no allergies

- **ID:** s1client-7, and a part of import-gaps. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** An incremental export of a Group had a new member's `Patient`, but not the allergy from before `_since`. Import exited with 0, and the search was empty.
- **Cause:** Import records its periods for each type, and assumed that they cover every patient.
- **Fix:** A patient whom such an export first binds, or whose `Patient` the source had removed, gets a gap for each of the source's types. The gap is stored with the binding, marks the lists before the `Patient` is written, and ends with a complete export. `--allow-gap` accepts it, because the Bulk Data guide lets a server include a new member's history.
  A source that exports no `Patient` resources does not show that a member has left. There, a patient gets the gaps whenever the source had no resource in the chart.
- **Cost:** A newly registered patient looks like one who has joined, so those lists get 409 until the next complete export too. The import holds the export's patients in memory, and the IDs of all charts of a source without Patients. No format has changed.
- **Test:** `TestPatientWhoJoinsAGroupHasAGapUntilACompleteExport`, with a kill at every write, and `TestPatientWhoReturnsToAGroupWithoutPatientsHasAGap`.

# An increment with only a Medication compares no persons

- **ID:** s3late-3. **Promise:** I21. **Status:** fixed. **Found by:** a model-run tester of the fixes of import and FHIR searches.
- **Symptom:** A client replaced a chart's `Patient` with another person. An increment with only a `Medication` changed the drug in that chart, and exited with 0. With the prescription, it opened an `identity` conflict. An increment with only a deletion opened none either. Release 0.6.0 has this bug too.
- **Cause:** `decideCases` reads the chart's `Patient` only for a patient whom a resource of the export names.
- **Fix:** Import compares the persons of each chart whose lists the run may change. After the scan of the ledgers, `VisitIndirectChanges` finds the lists that a Medication, a deletion, an omission or a move changes.
  Lists with an open conflict or a resolution count too, apart from the `Patient`, whose resolution may take the client's person back. `compareUnnamedPatients` then judges those charts' patients as if the export had named them.
- **Rejected:** Comparing every bound patient whenever an export has a Medication or a deletion. Each nightly increment would read every `Patient` of the source.
- **Cost:** One more pass over the sorted names. For each such chart, import reads its chart shard and its `Patient`, and its patient's shard again.
  A dry run of one Medication in 3,000 charts took 6.8 to 7.1 CPU seconds instead of 4.3 to 4.6, in three alternating runs on a busy machine.
- **Tests:** `TestIncrementWithOnlyAMedicationComparesTheClientsPatient` and `TestRemovalComparesTheClientsPatient`. The tester's script passes on real processes.

# An increment with only a Medication compares no persons

- **ID:** s3late-3. **Promise:** I21. **Status:** open. **Found by:** a model-run tester of the fixes of import and FHIR searches.
- **Symptom:** A client replaced a chart's `Patient` with another person. An increment with only a `Medication` changed the drug in that chart, and exited with 0. With the prescription, it opened an `identity` conflict. An increment with only a deletion opened none either. Release 0.6.0 has this bug too.
- **Cause:** `decideCases` reads the chart's `Patient` only for a patient whom a resource of the export names.
- **Rule that would fix it:** Compare the persons of each chart whose lists the run changes.
- **Test:** `TestIncrementWithOnlyAMedicationComparesTheClientsPatient`, which is expected to fail.

# The repetition of imports after a restore departed from their history

- **IDs:** s2client-11, s2client-15. **Promises:** I4, and the runbook "Repeat the imports since a backup". **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** The runbook dropped an undone change of a Medication, so a later dose got another strength (s2client-15). In a cluster that had kept import's records, it led to refusals that it did not name (s2client-11).
- **Cause:** A run between another and its undo can depend on that one. A surviving ledger already has the undo and the later exports.
- **Fix:** The runbook keeps such a pair, and replaces the rest of the list with a complete export after a refusal. No program has changed.
- **Tests:** `TestRepetitionOfAnUndoneRunGivesALaterDoseItsMedication` and `TestCompleteExportReplacesARefusedRepetition` follow the new steps.
- **Cost:** The repeated wrong run is visible until its undo.

# An undo and its repetition lose a patient's return

- **ID:** s4client-6. **Promise:** FH4, I12, I20. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** An omitted patient returned in run 3, and run 4 updated it. Run 3 was undone and imported again. Its conflict was gone, and the allergies had the total 0. In a `Group`, the list was served with only the allergy of run 4.
- **Cause:** `revertGaps` removes the gap although a later run keeps the patient. The repetition then finds a present `Patient`, and opens none.
- **Fix** (see [the rule](../joining-patients.md)): Such a gap has the cause `Joined`, and an undo keeps it while a later run states a resource of the patient. **Cost:** the shard has format 5 while the gap is open.
- **Test:** `TestGapOfAReturnedPatientOutlastsTheUndoAndRepetitionOfItsRun`.

# An import after an interrupted undo emptied the list of a patient that it kept

- **ID:** erasure-model-4. **Status:** fixed.
- **Found by:** seed 6107321 of `TestNoSequenceOfFaultsGivesAWrongChart`.
- **Symptom:** An undo was killed before it had removed a `Patient`. A complete export without that patient then removed the allergies, and kept the `Patient`.
- **Cause:** Import marked such a list only if a client had edited the `Patient`.
- **Fix:** It asks the ledger of every `Patient` that remains.
- **Test:** `TestImportAfterAnInterruptedUndoEmptiesNoListOfAKeptPatient`.
- **Cost:** One read of a ledger shard for each merged list that has lost all of the source's resources.

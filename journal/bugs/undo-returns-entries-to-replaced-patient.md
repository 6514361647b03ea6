# An undo returns entries to a Patient that a client has edited into another person

- **ID:** s4chart-4. **Promise:** I12. **Status:** fixed. **Found by:** a model-run tester of import's comparison of persons.
- **Symptom:** An import removed an allergy. A client then changed both the name and the birth date of the imported `Patient`. The undo exited with 0, and the chart served the allergy. An import is blocked in that state, and an undo is refused if the other person is a new entry. Release 0.6.0 has this bug too.
- **Cause:** `checkClientPersons` (client_persons.go) sets no `IsEdited` and does not call `AttributeReplacedEntry`, so `HasClientStranger` sees only entries without a source.
- **Fix:** The undo reads the record as an import does, and `listClientPersons` gives it the added, copied and replaced entries.
- **Test:** `TestUndoReturnsNoEntryToAPatientEditedIntoAnotherPerson`, which also checks that a correction refuses no undo.
- **Cost:** A further refusal of an undo.

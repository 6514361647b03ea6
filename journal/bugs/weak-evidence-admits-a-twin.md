# An incomplete, undone or placeholder name admitted a twin

- **IDs:** s2client-3, s2client-8, s2client-9. **Promises:** I12, I15. **Status:** fixed.
- **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** Twins shared a chart. A description without a second given name matched both (s2client-3), an undone export had listed both names (s2client-8), or both had the given name `N/A` (s2client-9).
- **Cause:** One match excused every contradiction. A chart's member only ever gained evidence. Placeholders were compared only with the whole name.
- **Fix:** A new difference as a twin from any bound member [blocks](../evidence-of-identity.md). An undo removes its run's names, also under later revisions, and reports a conflict if another source has joined by one. A placeholder is no given name.
- **Tests:** `TestIncompleteDescriptionJoinsNoTwins`, `TestUndoneNameAdmitsNoTwin`, `TestUndoOfTheNameThatHasAdmittedATwinIsAConflict` and `TestPlaceholderAsTheGivenNameJoinsNoTwins`.
- **Cost:** A second source needs a confirmation for a patient whose real given name spells a placeholder, such as Na. Charts that already have both twins are not judged again.

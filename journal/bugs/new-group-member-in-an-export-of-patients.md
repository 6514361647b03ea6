# A new member of a Group has no allergies

- **ID:** s2import-2. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A complete export of a Group's Patients adds a member whose `meta.lastUpdated` is old. He has no allergies at once, and also after each incremental export of allergies. An incremental export of the Patients opens a gap.
- **Cause:** The check took `meta.lastUpdated` for the time of joining. Only an incremental export opened a gap for a new member, although a complete one covers only its own types.
- **Fix:** A new member gets a gap for each type of which the export lacks the history, and an empty list needs a complete export after the arrival. See [the rule](../exported-types.md), which has the cost.
- **Test:** `TestMemberWhoJoinsInACompleteExportOfPatientsLacksItsHistory` and `TestNoSequenceOfExportsGivesAFalseEmptyAnswer`.

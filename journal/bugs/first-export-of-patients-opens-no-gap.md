# A Group's first export of Patients opens no gap

- **ID:** s4client-12. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A `Group` was exported one type at a time, with the Patients last. A patient had joined before that export, and got no conflict. After an increment with its next allergy, the list was served without the earlier one.
- **Cause:** `newGroupMembers` returns nil for a complete export while the source has imported no Patients. The patient is then bound, and never counts as new.
- **Fix** (see [the rule](../joining-patients.md)): Each first binding in a `Group` opens gaps for the types that were exported earlier. **Cost:** if a `Group`'s types first arrive separately with the Patients last, patients without an earlier resource have a conflict until those types' next complete export.
- **Test:** `TestMemberWhoJoinsInTheFirstExportOfPatientsHasAGap`.

# After a client removes the wrong Patient, the undo of its confirmation does nothing

- **ID:** import6-2. **Promises:** I12. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The other person's next complete export replaces the chart's allergies, with exit code 0.
- **Cause:** `revertEntry` makes the base unknown only for an edited entry, and not for a deleted one.
- **Fix:** None yet.
- **Test:** `TestKnownBugUndoneConfirmationOfADeletedPatientIsADispute` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.

# A corrected map does not remove a misfiled allergy

- **ID:** import6-11. **Promises:** I7. **Status:** open.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** If the complete allergies are imported before the Patients, each entry stays in the former chart as `withheld`, also after the dispute.
- **Cause:** A regression of the fix of import5-13. The Patient's `wrong-patient` also withholds the removals that the move itself makes.
- **Fix:** None yet.
- **Test:** `TestKnownBugCorrectedMapRemovesAMisfiledAllergy` in internal/admin/bulk, an expected failure.
- **Cost:** None.
- **Failed attempts:** None.

# `settle` and a later backup dropped the mark of an incomplete list

- **ID:** s1ops-5, s1ops-6. **Status:** fixed. **Found by:** a model-run tester of the operator's tools.
- **Symptom:** The FHIR search then answered without a withheld allergy.
- **Cause:** `settle --delete` wrote no provenance. An overwrite from another cluster's backup kept the target's mark, but counted as that backup's copy, whose marks a later backup replaces.
- **Fix:** A choice keeps the marks of every later vouched candidate. Such an overwrite no longer counts as a copy.
- **Test:** `TestChoiceKeepsTheMarkOfALaterVouchedCandidate`, `TestNewerBackupKeepsTheMarkThatAnOverwriteHasKept`
- **Cost:** A later backup skips that list like an imported one.

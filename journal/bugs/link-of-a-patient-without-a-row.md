# The link of a new blocked Patient, or of a redacted one, is ignored

- **ID:** s2import-4. The blocked case is also s2chart-3. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A duplicate has the allergy and a link `replaced-by`, and is blocked in its first export. Or the version with the link is `REDACTED`. No `patient-merged` conflict opens, and the survivor has no allergies.
- **Cause:** The merge looked for links only in existing rows, and an incomplete version has no text.
- **Fix:** The links come from the plan, for every `Patient` of the export. See [the rule](../merged-patients.md), which has the cost.
- **Test:** `TestLinkOfAPatientThatIsBlockedAtFirstMarksTheSurvivor` and `TestEveryStatedLinkMarksBothChartsUntilItIsResolved`.

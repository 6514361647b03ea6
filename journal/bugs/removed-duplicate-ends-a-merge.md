# The removal of a merged duplicate ends the merge's marks

- **ID:** s2import-3. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** A clinician has recorded an allergy in chart 7. The source links 7 to 8, and its next export omits or deletes 7. Import exits with 0, and 8 has no allergies. The same holds if the source's own allergy stays with 7.
- **Cause:** The merge dropped the stored conflict once the row's digest changed, which a removal does too.
- **Fix:** Only a resolution ends the conflict. See [the rule](../merged-patients.md), which has the cost.
- **Test:** `TestMarksOfAMergeOutlastTheDuplicate` and `TestEveryStatedLinkMarksBothChartsUntilItIsResolved`.

# A restored mark was cleared before its export was repeated

- **ID:** s2chart-restored-gap. **Promises:** I20, FH4. **Status:** fixed.
- **Found by:** a model-run developer, in a unit test beside the fix of s2chart-15.
- **Symptom:** A backup had a list that lacked an allergy, with the mark of a gap, which a later export closed. After lost disks, the source's first command of any kind made the restored list read as complete without that allergy.
- **Cause:** The binding had survived with its closed gap. The list's ledger was restored too, so no conflict showed the missing entry.
- **Fix:** Until the operator confirms the ledger, only a complete export clears a patient's mark; see [the rule](../untracked-marks.md).
- **Test:** `TestRestoredMarkOfAClosedGapLastsUntilItsExportIsRepeated`.
- **Cost:** A mark that a repeated incremental export or resolution would end stays until the `restored` conflict is resolved.

# A merged patient's other chart is marked late

- **ID:** merged-charts. **Promises:** FH4. **Status:** fixed.
- **Found by:** a model-run developer, as a limit of [the rule](../merged-patients.md).
- **Symptom:** While a `patient-merged` conflict is open, another source or a record interface gives one chart its first entry of a type. The other chart's list reads as empty until the next command of the conflict's source.
- **Cause:** Only that source's ledger has the link. The three types that the FHIR API writes are marked in advance, and so are not affected.
- **Fix:** Every list of both charts is marked in advance. See [the rule](../merged-patients.md), which has the cost.
- **Test:** `TestLinkedChartIsMarkedBeforeAnotherSourcesFirstEntry` and `TestEveryStatedLinkMarksBothChartsUntilItIsResolved`.

# A patient returns to another chart without a gap

- **ID:** s4client-9. **Promise:** FH4, I16, I20. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export omitted an allergic patient. It returned in an increment under a corrected patient map, and was confirmed. Import exited with 0, and the new chart's allergies had the total 0.
- **Cause:** `groupMembers.removed` is keyed by patient and chart, so the claim of another chart does not match it. The move has no entries left to require.
- **Fix** (see [the rule](../joining-patients.md)): Removals are kept by patient. One in another chart counts unless the source has that `Patient` in some chart. **Cost:** an element of a slice and one of a map in memory for each of the source's patients during an incremental import.
- **Test:** `TestPatientWhoReturnsToAnotherChartHasAGap`.

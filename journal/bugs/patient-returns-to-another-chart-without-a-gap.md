# A patient returns to another chart without a gap

- **ID:** s4client-9. **Promise:** FH4, I16, I20. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export omitted an allergic patient. It returned in an increment under a corrected patient map, and was confirmed. Import exited with 0, and the new chart's allergies had the total 0.
- **Cause:** `groupMembers.removed` is keyed by patient and chart, so the claim of another chart does not match it. The move has no entries left to require.
- **Rule that would fix it:** An omission belongs to the source's patient, whichever chart it claims later.
- **Test:** `TestPatientWhoReturnsToAnotherChartHasAGap`, which is expected to fail.

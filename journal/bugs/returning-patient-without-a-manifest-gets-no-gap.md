# A returning patient gets no gap without a manifest

- **ID:** s4client-1. **Promise:** FH4, I20. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export omitted an allergic patient, who returned in an increment without a manifest. Import exited with 0, and a search of the allergies had the total 0. A new member of a source's known `Group` got only its new allergy.
- **Cause:** `newGroupMembers` returns nil without a request, although `getExportEvidence` lets such files continue the regular exports.
- **Rule that would fix it:** Files without a manifest have the scope of the source's earlier exports, for gaps as well as for proofs.
- **Test:** `TestPatientWhoReturnsWithoutAManifestHasAGap`, which is expected to fail.

# A returning patient gets no gap without a manifest

- **ID:** s4client-1. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A complete export omitted an allergic patient, who returned in an increment without a manifest. Import exited with 0, and a search of the allergies had the total 0. A new member of a source's known `Group` got only its new allergy.
- **Cause:** `newGroupMembers` returns nil without a request, although `getExportEvidence` lets such files continue the regular exports.
- **Fix** (see [the rule](../joining-patients.md)): Files without a manifest have the selection of the source's earlier exports, and open the same gaps. **Cost:** such a patient has a conflict until a complete export, unless the operator passes `--member-history`.
- **Test:** `TestPatientWhoReturnsWithoutAManifestHasAGap`.

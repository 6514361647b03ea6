# After a corrected patient map, an allergy stayed in the wrong chart

- **ID:** import-2. **Promises:** I4, I11. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** The last complete export, imported with the corrected map, exited with 0 and left an allergy that an incremental export had updated.
- **Cause:** Only the first item of a resource counted in a list, and the outdated line sorted before the remapping.
- **Fix:** A remapping counts whenever the resource has no other change.
- **Test:** `TestCorrectedMapReportsAResourceWhoseLineIsOutdated` in internal/admin/fhirimport; mutation `outdated-line-hides-remapping`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

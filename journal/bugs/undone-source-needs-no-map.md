# A source whose only run was undone still needed no patient map

- **ID:** clients1-6. **Promises:** I7, I12. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** Its patient 1's allergy entered the chart of another source's patient 1.
- **Cause:** The exemption of the first source survived the undo.
- **Fix:** It ends while the source has no export that was not undone, and the cluster has another source.
- **Test:** `TestUndoneFirstSourceNoLongerDefinesThePatientIDs` in internal/admin/fhirimport; mutation `undone-source-stays-exempt`. The find's reproduction
  and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

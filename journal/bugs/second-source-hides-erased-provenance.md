# Another source's import hides a write that named no version

- **ID:** gateway5-3. **Promises:** I8, I9. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** After a killed import, a PUT with a request ID removed its allergy. A second source was imported, and the repeated first import added the allergy again.
- **Cause:** Such a PUT [runs as a conditional write](repeated-blind-write-erases-patch.md). Its only trace was the erased provenance, which the second import replaced.
- **Fix:** Import keeps the sequence of the erasure as one more mark in the provenance. That covers `If-Match: *` too.
- **Test:** `TestErasureOutlivesTheImportOfAnotherSource` in internal/admin/fhirimport/merge. The reproduction and its control pass.
- **Cost:** 16 bytes in such a list.
- **Failed attempts:** None.

# An older complete export removed a newer export's allergy

- **ID:** clients1-1. **Promises:** I10, I4. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** Two exports without `--exported-at` were imported out of order. An old allergy of a patient who had just joined was gone, with exit
  code 0.
- **Cause:** An omission compared the export's date only with that of the resource.
- **Fix:** It is unordered if the export's date precedes that of the export that stated the resource. So is an undated deletion whose export's date
  precedes the resource's.
- **Test:** `TestOlderUndatedExportRemovesNothing` in internal/admin/fhirimport; mutation `older-dates-are-no-suspicion`. The find's reproduction and its
  control pass.
- **Cost:** None known.
- **Failed attempts:** None.

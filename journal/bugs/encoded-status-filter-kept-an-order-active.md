# An encoded status filter kept a stopped order active

- **ID:** s3client-3, s3chart-10, s3chart-11. **Promises:** I17, I4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** With the filter `status%3Anot=stopped` or `_filter=status eq active`, an incremental export was accepted, and the stopped order stayed active.
- **Cause:** Import looked for known spellings of a status filter.
- **Fix:** An incremental export may filter only by `category`, `class`, `intent` and `type`. Even those need `--allow-gap`. A filter that does not begin with a type, after any spaces, is refused.
- **Test:** Three cases of the manifest's refusals in internal/admin/fhirimport/manifest_test.go, and filtered_export_test.go there.
- **Cost:** Other filtered exports must be complete.
- **Failed attempts:** The first fix took those four elements for constant. A second tester moved an order to another category, and it stayed active (s3chart-10). A filter after a space counted as none, and proved empty lists (s3chart-11).

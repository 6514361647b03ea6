# An encoded status filter kept a stopped order active

- **ID:** s3client-3. **Promises:** I17, I4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** With the filter `status%3Anot=stopped` or `_filter=status eq active`, an incremental export was accepted, and the stopped order stayed active.
- **Cause:** Import looked for known spellings of a status filter.
- **Fix:** An incremental export may filter only by `category`, `class`, `intent` and `type`. A source that corrects one of those in place still needs a complete export.
- **Test:** Three cases of the manifest's refusals in internal/admin/fhirimport/manifest_test.go.
- **Cost:** Other filtered exports must be complete.
- **Failed attempts:** None.

# A partial export passes for a whole one

- **ID:** 0.6 reports-1 and 0.6 reports-2. **Promises:** that import refuses a partial export, and knows up to which time it has every change. **Status:** fixed.
- **Found by:** a model-run tester who compared import with the Bulk Data guide and with other servers' sources.
- **Symptom:** A complete export with an error in the manifest's `outcome` removed an allergy. An export with `_till` hid a gap, so a stopped order stayed active.
- **Cause:** Import ignored every member and every request parameter that it did not know.
- **Fix:** It reads `outcome` like `error` and `_till` like `_until`. It accepts only members and parameters that are known not to restrict an export, and members that are null or an empty array.
- **Test:** `TestInvalidManifestNamesTheCause` and `TestKnownMembersAndParametersAreAccepted` in internal/admin/fhirimport/fhir.
- **Cost:** The operator must remove a server's own harmless member or parameter from the saved manifest.
- **Failed attempts:** None.

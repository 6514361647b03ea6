# A manifest without a request hides a Group

- **ID:** s4client-11. **Promise:** FH4, I20. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A `Group`'s manifests lacked the optional member `request`. A new member in an increment got no conflict, and its allergies had the total 0. No flag can say that an export is of a `Group`, and the manual does not name this limit.
- **Cause:** `parsePath` takes a missing request for an export of the whole server.
- **Fix** (see [the rule](../joining-patients.md)): Import refuses such a manifest, except for a complete export without `--type`, unless `--request` supplies the URL. **Cost:** scheduled imports of such manifests need that flag.
- **Test:** `TestManifestWithoutARequestProvesNoHistoryOfANewPatient`.

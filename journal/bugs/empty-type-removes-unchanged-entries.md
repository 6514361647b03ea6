# `--empty-type` removed unchanged entries

- **ID:** s1client-13. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** With that flag, an incremental export that had allergies removed the other allergies.
- **Cause:** The flag made the type complete without a look at the files.
- **Fix:** Import refuses a resource of an empty type, unless the export is complete for that type anyway.
- **Cost:** One refusal.
- **Test:** `TestResourceOfAnEmptyTypeIsRefused`.

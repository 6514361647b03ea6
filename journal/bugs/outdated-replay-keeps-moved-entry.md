# A new import before the repeated one left a moved allergy in both charts

- **ID:** import8-9. **Promises:** I4, I11. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** After a ledger's restore, the edited former list kept the allergy without a conflict.
- **Cause:** The repeated line was skipped as outdated, and the entry that the ledger lacked was taken to be current.
- **Fix:** A found entry whose line is outdated is `unknown-history`, because the newer state has no row in that list.
- **Test:** `TestOutdatedReplayReportsAMovedEntry` in internal/admin/fhirimport. The mutations are in internal/harness/mutation/import_recorded_person.go.
- **Cost:** The entry needs `--take-source`.
- **Failed attempts:** None.

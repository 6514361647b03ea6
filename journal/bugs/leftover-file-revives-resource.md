# A leftover file brought back a deleted order

- **ID:** import-10. **Promises:** I10. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Day 1's file, passed again with day 3's, made an order active that day 2 had deleted, with exit code 0.
- **Cause:** Only the newest file's time counted, and a line's date was not compared with a deletion's.
- **Fix:** A resource or deletion is unordered if its own file is older than those of the known state. So is a resource whose `meta.lastUpdated`
  precedes its deletion.
- **Test:** `TestLeftoverFileRevivesNoResource` in internal/admin/fhirimport; mutation `file-time-is-ignored`. The find's reproduction and its control pass.
- **Cost:** A source that restores a deleted resource with its old date causes an `unknown-order` conflict.
- **Failed attempts:** None.

# Refused patches make a record forget its last write

- **ID:** 0.6 core-9. **Promises:** C9. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** After 16 minutes and four refused patches, a copy of the record's last write applied again.
- **Cause:** The table kept its last four entries for ever, and refusals are entries.
- **Fix:** It also keeps its last four writes, whatever follows them.
- **Test:** `TestRefusalsDoNotEvictTheLastWrites` in internal/protocol/requesttable.
- **Cost:** An idle record keeps up to eight entries instead of four.
- **Failed attempts:** None.

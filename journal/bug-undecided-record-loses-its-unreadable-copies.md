# Staggered read errors made every server give up its intact copy of a record

- **ID:** core4-1. **Promises:** B2, F3. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Ten servers had read errors for 26 s, and five noticed them 5 s before the others. Up to 7 of 24 records were then gone from all ten.
- **Cause:** A catch-up whose sources failed to read a value activated the partition with that record undecided. The activation made the discard of the unreadable version final, and each half of the group did so in turn.
- **Fix:** A server ignores a catch-up's activation of a partition that has both unreadable data and an undecided record. Only `recover`, after its epoch, can give such data up.
- **Test:** `TestActivationWithAnUndecidedRecordKeepsItsUnreadableVersion` in internal/protocol/replica; mutation `undecided-record-loses-its-unreadable-version`. The reproduction and its control pass.
- **Cost:** A server with a lasting read error stays incomplete in a partition until its undecided records are decided or settled.
- **Failed attempts:** Keeping only that record's discard provisional was rejected on paper. The record would stay `incomplete` on every member, and need `settle` after the errors had ended.

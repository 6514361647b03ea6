# Staggered read errors made every server give up its intact copy of a record

- **ID:** core4-1. **Promises:** B2, F3. **Status:** fixed.
- **Found by:** a model-run tester of the core.
- **Symptom:** Ten servers had read errors for 26 s, and five noticed them 5 s before the others. Up to 7 of 24 records were then gone from all ten.
- **Cause:** A catch-up whose sources failed to read a value activated the partition with that record undecided. The activation made the discard of the unreadable version final, and each half of the group did so in turn.
- **Fix:** An undecided record keeps its unreadable values and its entries in unreadable tails until it is decided. If nothing else is lost, the metadata has it as `recovering`, so it is a source again once the errors end.
- **Test:** `TestActivationWithAnUndecidedRecordKeepsItsUnreadableVersion` and `TestUnreadableVersionDoesNotReturnOnceItsRecordIsDecided` in internal/protocol/replica; mutations `undecided-record-loses-its-unreadable-version` and `record-without-its-tail-is-a-source`. The reproduction and its control pass.
- **Cost:** One more field in metadata of format 2.
- **Failed attempts:** The first fix ignored the activation of such a partition. Seed 112102168 with `--patches` then stalled: a server with a bad sector stayed incomplete, and `status` named no record to settle.

# The dry run of a swap omits a Medication that both patients have

- **ID:** fuzzer-3. **Status:** fixed.
- **Found by:** the fuzzer of the real commands with confirmed moves, in 2 of 255 seeds (9600158 and 9600327).
- **Cause:** A move first removes the leaving patient's entries, with their Medications, and then adds the other patient's. A dry run did both in one merge, in which a Medication that both patients take stays.
  So it counted one removal and one addition too few. The fuzzer saw a difference because a client had rewritten those lists without `meta`, which the new copy has again.
- **Fix:** A dry run merges each such list twice in a row, in memory. So it keeps no list between the passes. The undo of a swap gets the same two merges.
- **Test:** `TestDryRunOfTwoMovesAndOfTheirUndoCountsASharedMedication`. Import now refuses a swap in one command.

# The checker requires a version whose last copy a second loss has destroyed

- **ID:** simulator-21. **Promises:** F11. **Status:** fixed.
- **Found by:** the simulator, in seeds 131099975 and 133356725 with `--patches` at f2be897.
- **Symptom:** A write that spanned `recover` got counter 2, and the checker expected more than an acknowledged version with counter 5. The second seed was reported as not linearizable.
- **Cause:** The checker was wrong. A first loss took later versions and left one pending copy of counter 5, so the checker lowered the record's stable version to zero. The only `recover` that listed this copy failed. Its disk was lost before the next run, so T6 allows the loss. The checker saw that no correct server held the version, but took it for one that no operation had returned, because it was above the lowered stable version.
- **Fix:** The checker remembers each version to which a record's floor has risen. It still accepts the loss of a version only if no correct server holds it.
- **Test:** `TestCheckerRequiresAnAcknowledgedWriteUntilItsLastCopyIsLost` in internal/harness/simulation.
- **Cost:** None.
- **Failed attempts:** None.

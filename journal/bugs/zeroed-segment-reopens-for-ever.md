# A zeroed segment with an unreadable index made a server reopen its storage for ever

- **ID:** simulator-1. **Promises:** A1, F5. **Status:** fixed.
- **Found by:** the simulator, in seed 109404748 with `--patches`.
- **Symptom:** The server reopened its storage every second. Each opening canceled its catch-up, so it never became active.
- **Cause:** The opening took the missing first batch for a loss that the read error might hide. The periodic check lacked that rule, and so reported that the data was readable again.
- **Fix:** Both use one function.
- **Test:** `TestZeroedSegmentWithAnUnreadableIndexIsRefilled` in internal/harness/simulation. The seed passes.
- **Cost:** None known.
- **Failed attempts:** None.

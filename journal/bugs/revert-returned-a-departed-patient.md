# `revert` put a departed patient's prescription back into the chart

- **ID:** s1erase-2. **Status:** fixed.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** After `import undo` or `import unbind`, `revert` restored a list with the misfiled patient's entries, and exited with 0.
- **Cause:** It asked only whether the chart had changed its person, and the administrator's history ignores departures.
- **Fix:** A target with entries that a client's history would withhold is a conflict.
- **Test:** `TestRevertReturnsNoEntryOfAPatientWhoHasLeftTheChart` in test/e2e.
- **Cost:** One more read for each restored list. A breached client that forges a departure can force such conflicts. The administrator still reads the earlier value.

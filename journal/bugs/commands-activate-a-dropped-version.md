# `recover` and `settle` activated or spread a version that an earlier recovery had dropped

- **ID:** recovery-lead-1, tools4-5. **Promises:** B3, T7, A9. **Status:** fixed.
- **Found by:** reading, a model-run tester of the operator's tools, and seed 107015775 at 9802c28.
- **Symptom:** Directories from before a finished recovery returned as incomplete. Another `recover` activated one or two of them with the dropped version, and a client then suspected them. With three, that version replaced a later write.
- **Cause:** Only the catch-up distrusted the versions of incomplete members.
- **Fix:** Outside a suspension, incomplete members cannot vouch for a version that x active members exclude. Neither command activates a record on an incomplete member that has committed more than the result, so an agent has it discard that copy.
- **Test:** `TestCommandsReviveNoDroppedVersionOfIncompleteMembers` in internal/harness/simulation; mutations `listing-revives-a-dropped-version`, `recover-activates-a-dropped-version` and `settle-activates-a-dropped-version`. The seed passes.
- **Cost:** None known.
- **Failed attempts:** None.

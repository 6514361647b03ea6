# An incomplete member's dropped version counted as a committed claim

- **ID:** simulator-10. **Promises:** F1, A9. **Status:** fixed.
- **Found by:** the simulator, in seed 122242200.
- **Symptom:** An ignored member was incomplete during a recovery. An agent then named it for a false commit. With b liars, the agent also committed a version that no write quorum held.
- **Cause:** A catch-up's read hid the versions of incomplete members, except in the Fetch that renews an acknowledgement.
- **Fix:** Such a member's higher version counts only as its acknowledgement.
- **Test:** `TestDroppedVersionAndLiarsProveNoStability` in internal/harness/simulation; mutation `dropped-version-is-a-claim`. The seed passes.
- **Cost:** None known.
- **Failed attempts:** None.

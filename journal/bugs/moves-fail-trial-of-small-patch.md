# Small patches with large moves and a `copy` delay other writes

- **ID:** clients4-18. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of import, the gateway and the client.
- **Symptom:** 200 such patches of a 14 KB record delayed a PUT of 40 KB by 9 to 34 s.
- **Cause:** The trial's limit also bounded the bytes moved, so each patch reserved 84 MiB for its whole call.
- **Fix:** [The trial is removed](failed-trial-reserves-no-memory.md). Such a patch holds extra memory only during a round.
- **Test:** `TestPatchWithSmallCopiesNeverWaitsForMemory` in internal/gateway. The reproduction passes, with 0.1 s, and so does its control.
- **Cost:** None known.
- **Failed attempts:** None.

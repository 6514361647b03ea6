# An abandoned write took effect after a later edit

- **ID:** writes-3, writes-4. **Status:** fixed before any release had ballots.
- **Found by:** a model-run tester, on real processes.
- **Symptom:** A caller gave up on a write, read the record, and edited it successfully. The first write then replaced the edit. One case was an HTTP PUT whose connection was closed, and the other a queued patch whose process had exited.
- **Cause:** The gateway checked the connection only when it encrypted a value, and the proposer stored an already encrypted value again in a new ballot. A patch's announcement was valid on any value for a minute, so a writer that was cut off during its turn applied it later.
- **Fix:** The proposer calls the guard after every Prepare and before every announcement. An announcement names the one value to which its patch may be applied, and the servers invite the call to announce again after each new value.
- **Test:** `TestAbandonedWriteIsNotRepeatedInALaterBallot`, `TestPatchIsAnnouncedForEachValueUntilItsCallerGivesUp` and `TestBatchHasOnlyVouchedAndUndecidedPatches` in internal/protocol/proposer. Both reproductions pass.
- **Cost:** A waiting patch sends one more request for each value that it waits through. In the simulator, 200 patches take 0.20 s instead of 0.16 s.
- **Rejected:** Using only the announcements that arrive with a ballot's promises would leave a delayed Ticket request as a second route. Giving each announcement its caller's deadline would need synchronized clocks, and would miss a cancellation.
- **Remaining:** A failed patch and a later one can name the same value, and so share a batch. Their callers' clocks ordered them until release 0.7.0, which [takes the servers'](client-clocks-expire-and-order-requests.md). Excluding a shared batch would need a fence between any two patches, which is the end of batching.

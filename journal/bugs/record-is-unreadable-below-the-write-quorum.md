# A record that is being written when its group loses the write quorum stays unreadable

- **ID:** 0.6 listed-17. **Status:** open. **Found by:** the scenario with a third of the sites down.
- **Symptom:** Seven correct members of ten answer, and all hold a pending version. Reads fail until an eighth member returns.
- **Cause:** The read can return neither version. [The proof](../third-of-sites-down.md#why-the-reads-cannot-succeed) holds for all thresholds with q + x = n + b + 1.
- **Fix:** None is possible within the promises. That file compares a read that is flagged as uncertain, and reads that always wait for a Commit.
- **Test:** `TestRecordIsReadableAfterItsGroupLosesTheWriteQuorumDuringAWrite` in internal/harness/simulation, an expected failure

# After a move, a request from a slow client of release 0.6.0 applies twice

- **ID:** s3write-3. **Promises:** C8, C9, F4. **Status:** open. cde44df9 has it with any clock.
- **Found by:** a model-run tester of the fixes of request IDs.
- **Symptom:** A client of cde44df9 whose clock is 20 minutes slow stores 50 mg with a request ID. After a move to other secrets and an edit to 5 mg, a copy stores 50 mg again. All other clocks are correct.
- **Cause:** That client dates its entry by its own clock. `AppendMarker` takes the time as it is, and `AlignRequests` does not shift the wildcard, which has then expired.
- **Rule:** Date the marker by the export if no stamp covers the newest unanchored entry. That costs a refusal of every such record after a move. The full fix of [listed-3](repeated-request-is-not-recognized-after-restore.md) covers this case too.
- **Test:** `TestMoveRefusesACopyOfARequestFromASlowClock` in internal/protocol/requesttable is an expected failure.

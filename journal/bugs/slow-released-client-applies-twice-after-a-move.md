# After a move, a request from a slow client of release 0.6.0 applies twice

- **ID:** s3write-3. **Promises:** C8, C9, F4. **Status:** narrowed, and then fixed in 0.8.0 by [held serials](../request-chunks.md#expiry). cde44df9 has it with any clock.
- **Found by:** a model-run tester of the fixes of request IDs.
- **Symptom:** A client of cde44df9 whose clock is 20 minutes slow stores 50 mg with a request ID. After a move to other secrets and an edit to 5 mg, a copy stores 50 mg again. All other clocks are correct.
- **Cause:** That client dates its entry by its own clock. `AppendMarker` takes the time as it is, and `AlignRequests` does not shift the wildcard, which has then expired.
- **Fix:** An unanchored request that no stamp covers counts as made when export reads it. Those of a backup without a marker count as made no earlier than the export's start.
- **Cost:** After a move, such records refuse unanchored requests and FHIR writes until 15 minutes after the export. With a backup of cde44df9, that is every record that has requests.
- **What remains:** A later write of this release covers the entry with its stamp, and keeps the slow time. To date it by that write instead would contradict `TestFastMembersExpireNoRequestOfAnEarlierRelease`, by which such entries expire on time.
  A backup of cde44df9 has only the time of its start, so a request from late in a long export expires early. The full fix of [listed-3](repeated-request-is-not-recognized-after-restore.md) would cover both.
- **Tests:** slow_writer_move_test.go in internal/protocol/requesttable. `TestMoveRefusesACopyOfARequestFromASlowClockBetweenStamps` is an expected failure.

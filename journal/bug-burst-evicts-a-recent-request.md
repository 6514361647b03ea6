# A burst evicts a request's ID before its caller repeats it

- **ID:** writes-lead-1. **Status:** open.
- **Found by:** a model-run tester, who saw a burst record 1,024 requests of one record in 2 s.
- **Symptom:** A caller repeats a PATCH or an unconditional write after a timeout of 10 s. If the record has had 1,024 other requests since the first copy, the request takes effect twice. A request with one ETag gets an unknown outcome instead.
- **Cause:** The request table keeps at most 1,024 entries, whatever their age. An ID may have any format, so an evicted ID looks like a new one.
- **Fix:** None.
- **Test:** `TestRequestIsRecognizedAfterABurstHasFilledItsTable` in internal/protocol/proposer, as an expected failure.
- **Options, none of them built:**
  - A writer could refuse new requests while the oldest entry with a caller's ID is younger than a minimum. With 30 s, a record would take 34 such writes a second, and every HTTP write has an ID. Release 0.4.0 took 100 PATCHes a second. Entries would also need a flag for a caller's ID.
  - An ID that contains its time, such as a UUIDv7, could be refused if it is older than the last evicted entry. That protects only callers with such IDs and good clocks.
  - Servers could store the table in parts, so that a Store carries only its new entries. The table could then hold 15 minutes at any rate. That changes the stored format, catch-up and recovery.

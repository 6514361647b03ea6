# The polls of a confirmation read a pooled operation

- **ID:** the first lead of the 0.6 stress tests. **Status:** fixed.
- **Found by:** a model-run tester of stress and transport, with the race detector.
- **Symptom:** A data race in the client library. No effect was seen on the real system.
- **Cause:** A call passed a pointer to its record ID to the confirmation of the map, whose polls are repeated for up to a second after the call. By then another call could have reused the operation, and the repetitions stopped or went on for that call's record.
- **Fix:** The confirmation copies the ID.
- **Test:** `TestRepeatedPollsDoNotReadTheCallersRecordAfterTheCall` in internal/coordinator.
- **Cost:** One allocation in a call that waits for a confirmation.

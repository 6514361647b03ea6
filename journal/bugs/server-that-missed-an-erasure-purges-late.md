# A server that has missed an erasure purges it late

- **ID:** s2access-4. **Promises:** docs/erasure.md, by which a server that was down "catches up once it runs and has space". **Status:** open. It remains of [0.6 listed-12](outage-skipped-a-purge.md).
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** Two servers are off from before an erasure until a day after its deadline. Two hours after their return, they are active and their segments still have the ciphertext. `erase status` exits with 0.
- **Cause:** The first check after the start finds no released value, and so forgets the missed window. Only the catch-up releases the value, which then waits for the next window.
- **Proposed rule:** A missed window stays open until the server's partitions have caught up.
- **Test:** `TestValueThatTheCatchUpReleasesIsDueAfterAnOutage` in internal/storage is an expected failure.

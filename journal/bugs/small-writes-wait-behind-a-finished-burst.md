# Small writes failed for 90 s after a burst

- **ID:** 0.6 stress-2. **Promise:** F5. **Status:** fixed.
- **Found by:** a model-run tester of stress and transport.
- **Symptom:** With UDP blocked, a gateway wrote 50 MB beside two members at 4 Mbit/s. A third member then stopped, and writes of 100 bytes failed until 93 s after the burst.
- **Cause:** Their Queries waited behind 40 MiB of Stores whose writes had finished.
- **Fix:** A stalled operation [displaces](../abandoned-transfers.md) such Stores at the members that it lacks. The first write then succeeded, 2 s after the burst.
- **Tests:** `TestStalledOperationDisplacesTheCopiesOfFinishedWrites` in internal/coordinator/engine, and `TestAbandonedUploadIsAbortedOnlyIfNoAwaitedTransferIsLost` in internal/rpc.
- **Cost:** Anti-entropy has to deliver the displaced writes, and the operation may need a handshake.

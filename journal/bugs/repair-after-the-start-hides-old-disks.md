# A repair in a running server hid its old disk

- **ID:** recovery6-3. **Promises:** B3, A1. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** Eight servers started from snapshots while the agent was down, met a disk fault and reopened. The agent then activated them, and clients read an old value.
- **Cause:** Only a repair at the opening saved the earlier position. A later repair also adds a segment.
- **Fix:** Until the next activation, every new manifest has the position of the first opening, and the server reports it.
- **Test:** `TestRepairAfterTheStartHidesNoOldDisk` in internal/harness/simulation; mutation `first-opening-is-forgotten`. The find's reproduction and its control pass.
- **Cost:** The first activation saves a manifest if one was saved since the start.
- **Failed attempts:** Saving the position in `Log.Start` kept a server with a full disk from starting. Saving it directly afterwards also failed `TestReplicaServesReadsOnDiskFilledByAnotherProgram`.

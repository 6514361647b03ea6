# Archives serve returned erased values while an agent is stopped

- **ID:** s3move-3. **Status:** fixed. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** After lost disks, `settle` chose an erased value while one of two agents was stopped. The restore ended the suspension and exited with 1. A client then read the value from the running agent with `get --version`.
- **Cause:** `RepeatErasures` leaves all archives to `erase repeat` if one is silent. Their digests cover only the list of erasures, which a repetition does not change, so clients take them for current.
- **Fix:** The fix of [s3ops-6](stopped-agent-keeps-cluster-suspended.md) is undone: restore ends the suspension only after every archive has erased the returned values.
- **Test:** `TestRestoreKeepsTheSuspensionWhileAnArchiveHasAReturnedValue`.
- **Cost:** s3ops-6, an outage, is open again. `recover --accept-data-loss` had [the same bug](recover-leaves-an-erased-value-in-a-stopped-archive.md).
- **Failed attempts:** None was built. Updating only the archives that answer lets the stopped one serve the value once it starts. The digest changes only with an erasure's start, and a later start makes restore skip the values that have followed the erasure.

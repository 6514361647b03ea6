# Patches with small copies run one at a time, and delay other records

- **ID:** gateway3-3. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** 200 patches of a 2 KB record, each with 11 copies of 4 bytes, took 31.5 s at a round trip of 20 ms. A patch of another small record waited for 30 s.
- **Cause:** [The reservation for copies](bug-growing-patches-exceed-memory.md) doubled its estimate for each `copy`, so each of those patches reserved 84 of 160 MiB.
- **Fix:** The gateway applies such a patch to the value that it has read, with a limit of 32 KiB, and reserves nothing if the result fits. Otherwise a second trial, under a reservation, has a limit of twice the record and the patch. Only a patch that exceeds that too gets the estimate that doubles for each `copy`.
- **Test:** `TestPatchWithSmallCopiesNeverWaitsForMemory` and `TestSmallCopiesInALargeRecordReserveLittleMemory` in internal/gateway. The reproduction and its control pass, in one run each: 1.0 s for the 200, and 0.2 s for the other record. The reproduction of gateway2-7 still passes, with 149 MiB.
- **Cost:** A patch with `copy` is applied up to two more times in memory, and the second trial takes one more read. A trial says nothing about a later version of the record, on which the patch may copy more, or pass a `test` that failed; see [the record that grows](bug-record-grows-under-waiting-patches.md).
- **Failed attempts:** None.

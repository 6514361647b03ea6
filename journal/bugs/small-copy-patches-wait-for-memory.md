# Patches with small copies run one at a time, and delay other records

- **ID:** gateway3-3. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** 200 patches of a 2 KB record, each with 11 copies of 4 bytes, took 31.5 s at a round trip of 20 ms. A patch of another small record waited for 30 s.
- **Cause:** [The reservation for copies](growing-patches-exceed-memory.md) doubled its estimate for each `copy`, so each of those patches reserved 84 of 160 MiB.
- **Fix:** A patch reserves memory for its copies only [when they exceed its reservation](failed-trial-reserves-no-memory.md).
- **Test:** `TestPatchWithSmallCopiesNeverWaitsForMemory` and `TestSmallCopiesInALargeRecordReserveLittleMemory` in internal/gateway. The reproduction and its control pass, in one run each: 1.0 s for the 200, and 0.2 s for the other record. The reproduction of gateway2-7 still passes, with 149 MiB.
- **Cost:** None known.
- **Failed attempts:** A trial on the version that the gateway had read said nothing about a later one.

# Patches that grow small records take the gateway past its memory limit

- **ID:** gateway2-7. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** 64 concurrent patches, each of which copied a member of 30 KB 120 times, took over 1 GiB.
- **Cause:** The gateway reserved memory for the record and the patch, but `copy` can make the result far larger than both.
- **Fix:** A patch gets more memory [when its copies exceed its reservation](failed-trial-reserves-no-memory.md).
- **Test:** `TestPatchReservesMemoryForItsCopies` in internal/gateway. The reproduction and its control pass, in one run each, with 154 and 129 MiB.
- **Cost:** Four such patches run at a time.
- **Failed attempts:** An estimate that doubled for each `copy` [stalled small patches](small-copy-patches-wait-for-memory.md).

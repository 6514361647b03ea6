# A patch whose trial fails at a `test` reserves no memory

- **ID:** clients4-16. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of import, the gateway and the client.
- **Symptom:** 60 patches that tested a member just being set, and then doubled an array 11 times, took up to 1,485 MiB.
- **Cause:** [The trial](small-copy-patches-wait-for-memory.md) ran on an earlier version, and stopped before the copies.
- **Fix:** The trials and estimates are removed. A patch with `copy` runs with the limit of its reservation. If it exceeds that, it gets memory as for [a record that has grown](record-grows-under-waiting-patches.md), and runs again.
- **Test:** `TestPatchReservesMemoryForItsCopies` in internal/gateway, and `TestStore` in internal/records. The reproduction passes with 361 MiB, and so does its control.
- **Cost:** Four such patches run at a time, and their wait counts toward the timeout. In one run of the reproduction, on a loaded machine, 23 of the 60 timed out.
- **Failed attempts:** None.

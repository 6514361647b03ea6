# A record that grows under waiting patches takes the gateway past its memory limit

- **ID:** gateway3-4. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** While 200 callers patched a small record, a PUT through another gateway replaced it with 3.9 MB. The gateway took up to 1,315 MiB, in 3 of 5 attempts. Release 0.3.0 has the fault too.
- **Cause:** The gateway reserves memory by one read before the patch. `Patch` then reads and parses the record in every round, at any size.
- **Fix:** Every read of a patch or conditional write has a limit, from its reservation. Beyond it the call drops the value, waits until it is one of four such calls, overdraws the write budget and reads again. It returns that memory whenever it waits for its turn.
- **Test:** `TestPatchReservesMemoryForARecordThatGrew` in internal/gateway, and `TestStore` in internal/records. The reproduction passes in all six attempts, and so does its control.
- **Cost:** Some of hundreds of waiting patches time out after such a growth.
- **Failed attempts:** None was built. A larger reservation from the same budget would wait for calls that are themselves waiting behind this one in the queue of writers.

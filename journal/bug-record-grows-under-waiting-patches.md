# A record that grows under waiting patches takes the gateway past its memory limit

- **ID:** gateway3-4. **Promises:** H8. **Status:** open.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** While 200 callers patched a small record, a PUT through another gateway replaced it with 3.9 MB. The gateway took up to 1,315 MiB, in 3 of 5 attempts. Release 0.3.0 has the fault too.
- **Cause:** The gateway reserves memory by one read before the patch. `Patch` then reads and parses the record in every round, at any size.
- **Fix:** None yet. Each round needs a reservation by the size that it reads. A patch that is already announced cannot start again with a larger one, because another writer may still apply it.
- **Test:** `TestPatchReservesMemoryForARecordThatGrew` in internal/gateway, an expected failure. It shows the missing reservation, and does not measure memory.
- **Cost:** None.
- **Failed attempts:** No fix has been tried.

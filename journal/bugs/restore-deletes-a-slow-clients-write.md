# Restore deletes the acknowledged write of a slow client

- **ID:** s3move-5. **Status:** fixed. **Found by:** a model-run tester of erasure and restore, on real processes.
- **Symptom:** A client whose clock was 5 minutes slow wrote an erased key again. After lost disks, `settle` chose that value. The restore deleted it, named no key, and exited with 0.
- **Cause:** `findStaleKeys` takes a chosen blind write for a failed one if its client's clock dates it before the erasure's end. `getTimeAfter` also carries one fast clock of the administrator over to all later erasures.
- **Fix:** Clocks only add suspects. Restore names such a key, and destroys no value by a clock alone.
- **Test:** `TestRestoreKeepsOrNamesAChosenWriteOfASlowClient`.
- **Cost:** [A failed write that `settle` has chosen](settle-returns-an-erased-failed-write.md) is only named again.

# After lost disks, a repeated request stored an erased value again

- **ID:** s3ops-10. **Status:** fixed. **Found by:** a model-run tester of the operator's tools, as a lead from reading the code. It then showed on real processes.
- **Symptom:** A write with a request ID was exported and then erased. After the loss of all disks and a restore, its repetition succeeded, and clients read the erased value.
- **Cause:** Restore skipped an erased record together with its request IDs.
- **Fix:** It stores those IDs, as for every other skipped record. The repetition gets an unknown outcome, and has no effect.
- **Test:** `TestRestoreKeepsTheRequestIDsOfAnErasedValue` in internal/admin/fhirimport.
- **Cost:** One write for each erased record that has request IDs in the backup.
- **Failed attempts:** None.

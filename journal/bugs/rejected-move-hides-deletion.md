# A rejected move hid the source's later deletion

- **ID:** import8-3. **Promises:** I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** After `--keep-stored` of a wrong map's move, a deleted allergy stayed in the chart without a conflict.
- **Cause:** The kept move set the base to zero, which is also the digest of a deletion.
- **Fix:** The move cannot be resolved while its target is disputed. If it is kept later, `Row.HasRejectedMove` makes a deletion or omission
  `unknown-history`.
- **Test:** `TestDeletionAfterARejectedMoveIsAConflict` in internal/admin/fhirimport. The mutations are in
  internal/harness/mutation/import_recorded_person.go.
- **Cost:** One more field in the ledger. The deletion needs `--take-source`.
- **Failed attempts:** None.

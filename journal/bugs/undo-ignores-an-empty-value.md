# Undo did not restore an empty value

- **ID:** import-lead-7. **Promises:** I12. **Status:** fixed.
- **Found by:** a lead of a model-run tester of import and restore, reproduced in a Go test.
- **Symptom:** After `--take-source` of `not-a-bundle`, the undo left an empty Bundle in place of the empty value.
- **Cause:** gob decodes an empty `Step.ReplacedValue` as nil.
- **Fix:** `Step.HasEmptyValue` records it.
- **Test:** `TestUndoRestoresAnEmptyValue` in internal/admin/fhirimport; mutation `undo-ignores-an-empty-value`.
- **Cost:** One more field in the undo log.
- **Failed attempts:** None.

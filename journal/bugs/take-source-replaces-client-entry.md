# `--take-source` overwrote a client's own entry that had the `id` of a source's resource

- **ID:** import-9. **Promises:** I8. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Penicillin replaced a client's latex allergy under the client's `fullUrl`, with exit code 0.
- **Cause:** Any entry without a source was matched by type and `id`.
- **Fix:** An entry with a client's `fullUrl` is matched by `id` only where the source expects its own entry, which can only cause a conflict.
  `--take-source` replaces it only if it equals a version of the source.
- **Test:** `TestEntryWithAnotherFullURLIsNotTheSources` in internal/admin/fhirimport; mutation `foreign-entry-is-replaced`. The find's reproduction and its
  control pass.
- **Cost:** If a client both edits an imported entry and replaces its `fullUrl`, `--take-source` adds the source's version beside it. An entry without
  any `fullUrl` is still identified by type and `id`, and its conflict is the operator's to judge.
- **Failed attempts:** None.

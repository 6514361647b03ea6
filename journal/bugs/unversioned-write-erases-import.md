# A write with `If-Match: *` erased an imported entry without a conflict

- **ID:** import-11. **Promises:** I9, I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A client stored a list that it had read before an import. The imported allergy was gone, and a complete export exited with 0.
- **Cause:** The gateway ran the request as a conditional write of the current version. That kept the provenance, so import took the missing entry for
  a deliberate deletion.
- **Fix:** A conditional write that names no version erases the provenance, as a blind write does. That covers `If-Match: *`, `If-None-Match` with an
  ETag, and a patch that sets or removes all of `/entry` without testing it.
- **Test:** `TestWriteThatNamesNoVersionCountsAsBlind` in internal/admin/fhirimport; mutation `unversioned-write-keeps-provenance`. The find's reproduction
  and its control pass.
- **Cost:** A deliberate deletion of an imported entry by such a write is now an `unknown-history` conflict. Any client may apply a patch, so the rule
  for patches holds only once all are upgraded.
- **Failed attempts:** None.

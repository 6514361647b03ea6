# A new allergy is a conflict in a list that a blind write left empty

- **ID:** import-24. **Promises:** I8, I9. **Status:** partly fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** Each new resource of such a list was `unknown-history`, with exit code 6.
- **Cause:** Import took every such list for one of release 0.1.0 from which a client had deleted the entries.
- **Fix:** After a complete import of the type that found no list of that release, the resource is added. Before that, it stays a conflict, which
  `--take-source` resolves.
- **Test:** `TestEmptyListTakesANewResourceAfterACompleteImport` in internal/admin/bulk; mutation `every-empty-list-may-be-legacy`.
  `TestKnownBugFirstImportWithholdsFromAnEmptyList` shows the rest, as does the find's reproduction.
- **Cost:** None known.
- **Failed attempts:** Release 0.1.0 imported with the counter 0, so a blind write gives the same version and value over its list as over an absent
  record. No rule on the record can add the allergy in one case and keep the deletion in the other. Exempting sources with declared patient IDs would
  pass the reproduction, but they can own such lists too.

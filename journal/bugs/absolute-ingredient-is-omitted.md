# An ingredient or suspected drug with an absolute reference was omitted

- **ID:** import2-8. **Promises:** I4, I2. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** Neither list had it, with exit code 0.
- **Cause:** Only `medicationReference` was rewritten or reported.
- **Fix:** With `--base-url`, the other two become relative. Otherwise they are `missing-medication`, unless they have a `display`.
- **Test:** `TestAbsoluteIngredientIsIncludedOrReported` in internal/admin/fhirimport; mutation `absolute-drug-is-not-rewritten`. The find's reproduction
  and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

# One source's line resolved another source's conflict

- **ID:** clients1-15. **Promises:** I11. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** An unreviewed `missing-medication` closed, with exit code 0.
- **Cause:** The member `source` was ignored.
- **Fix:** Lines of other sources are skipped, and `--conflicts` writes that member too.
- **Test:** `TestLineOfAnotherSourceResolvesNothing` in internal/admin/fhirimport; mutation `line-ignores-its-source`. The find's reproduction and its
  control pass.
- **Cost:** None known.
- **Failed attempts:** None.

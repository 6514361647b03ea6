# Any older dated export overrode an undated one from a pipe

- **ID:** clients1-7. **Promises:** I10. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** A deleted order was active again, with exit code 0.
- **Cause:** Only the files' time limits how new an undated export may be, and a pipe has none.
- **Fix:** Such an export takes the time of its first import.
- **Test:** `TestOlderExportDoesNotOverrideAnUndatedOneWithoutFiles` in internal/admin/fhirimport; mutation `undated-pipe-has-no-time`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

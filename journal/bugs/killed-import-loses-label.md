# After a killed import, a security label or a new precision was never stored

- **ID:** clients1-4. **Promises:** I4, I1. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** Dozens of lists lacked it, also after a complete export with exit code 0.
- **Cause:** An unrelated run took the old entry for a reformatted copy of the new version. It had no text to write, but advanced the base.
- **Fix:** Such an entry is `out-of-date` until an export supplies the text.
- **Test:** `TestKilledChangeOfOnlyMetaOrPrecisionIsNotForgotten` in internal/admin/fhirimport; mutation `base-advances-without-a-text`. The find's
  reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

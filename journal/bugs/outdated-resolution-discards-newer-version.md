# An outdated `--take-source` line stored an old version and closed the conflict of a newer one

- **ID:** import-25. **Promises:** I11, I4. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** An order was stopped by a second unordered export after the first was listed for review. The old line made it active, with exit code 0.
- **Cause:** Taking one unordered version ends the others, but a line identified only its own.
- **Fix:** A line's new member `alternatives` covers every other version that may be the newest. That includes the stored version, if a later export
  has had it again.
- **Test:** `TestTakeSourceLineExpiresWithAFurtherUnorderedVersion` in internal/admin/fhirimport; mutation `line-ignores-alternatives`. The find's
  reproduction and its control pass.
- **Cost:** Lines of a resource with several unordered versions must be listed again after the upgrade, and after one of them is resolved. The ledger
  has one more field, which release 0.3.0 ignores.
- **Failed attempts:** A design that kept only the statements after the taken one fails when the old export's files are passed too, because that
  reorders them.

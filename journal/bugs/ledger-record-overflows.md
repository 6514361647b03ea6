# One patient's resources overflowed a ledger record, and the import could never finish

- **ID:** import-6. **Promises:** I4, I5, I13. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** On the ninth night of 8,640 Observations, every repetition stopped with `value too large`, before other patients' allergies.
- **Cause:** The ledger kept a row for every resource that a `too-large` list could not take.
- **Fix:** It keeps 5,000, and records the last export of which it dropped some. The conflict then stays until a complete export that is at least as
  new.
- **Test:** `TestLedgerOfATooLargeListIsBounded` in internal/admin/fhirimport; mutation `unmerged-rows-are-unbounded`. The find's reproduction and its
  control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores.
- **Failed attempts:** None.

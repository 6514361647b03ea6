# A failed write replaces a value that a later call has confirmed

- **ID:** 0.6 fhir-19, 0.6 promises-11, 0.6 core-3, 0.6 core-4. **Promises:** C6, FH11, FH14, I20. **Status:** fixed.
- **Found by:** model-run testers of the FHIR API, of the promises and of the core.
- **Symptom:** An update to 50 mg reached four of ten servers and got 504. A clinician saved the unchanged 5 mg and got 200, and later reads returned 50 mg. A create that found its match lost an allergy in the same way, and an import lost the mark of an incomplete list.
- **Cause:** These calls ended their `Update` with an error that meant "no change", and the proposer then stored nothing. The Prepare's promises keep a lower version from being chosen, but not from being adopted by a later ballot. Import, `fleet publish` and `revert` also skipped writes after a mere read.
- **Fix:** [Every call that may confirm a value runs an empty ballot](../confirmed-values.md). Import writes the mark of a skipped list even if it is present. `fleet publish` and `revert` fence each record before they read it. Restore already did.
- **Test:** `TestCallThatStoresNoValueExcludesEarlierWrites` in internal/protocol/proposer, `TestSkippedListNeedsItsMarkEvenIfItHasIt` in internal/admin/fhirimport/merge, and `TestCallsThatKeepAValueExcludeUnfinishedWrites` in test/e2e.
- **Cost:** An `Update` whose function fails takes two rounds and an fsync instead of one round, and returns `ErrUnavailable` if that Store fails. `fleet publish` and `revert` take two more rounds for each record.
- **Failed attempts:** None.

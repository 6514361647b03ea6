# A lower versionId reactivated a stopped order

- **ID:** s2chart-6. **Promises:** I10. **Status:** fixed.
- **Found by:** a model-run tester of the changes of import, restore and erasure.
- **Symptom:** Version 2 (active) replaced version 3 (stopped) if a clinician had added a note, the status was excluded, the patient differed, or version 1 had arrived with the content of 3.
- **Cause:** The merge read the known number from the list's entry, which had lost it in each case.
- **Fix:** The ledger's state has the number, and the plan compares it across all lists of the resource. A lower number with the same content does not lower it. The merge still checks Medications and the rows of release 0.6.0. If a client has replaced the `meta` of such a row's entry, the order is unknown.
- **Test:** `TestLowerVersionIDIsAConflictIfNoEntryHasTheHigherOne`.
- **Cost:** Each row has `VersionNumber`, which gob adds without a new format, and which release 0.6.0 drops. A source that restarts its counters without `meta.lastUpdated` gets one conflict for each resource that it then changes.
- **Second fix:** A row of release 0.6.0 without an entry has no number, so version 2 returned as active. A removed resource without a known number that returns with a number and without `meta.lastUpdated` is now `unknown-order` (`TestVersionIDReturnsNoEntryThatAnEarlierReleaseHasExcluded`).
  For a source with numbers and no dates, that costs one conflict for each resource whose last version release 0.6.0 has imported, and that returns after an exclusion, an omission or an unbinding.

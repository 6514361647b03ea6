# `--member-history` closes no gap

- **ID:** s4gap-6. **Promise:** I4; docs/import.md on `--member-history`. **Status:** fixed. **Found by:** a model-run tester of the fixes for joining patients.
- **Symptom:** A `Group`'s server included new members' history, and exported one type at a time. Although each import had `--member-history`, each new member kept an `out-of-date` conflict, and its lists got 409. With `--allow-gap`, that had worked before.
- **Cause:** The export of one type opens gaps for all others, and `Gap.IsClosedBy` accepts only a complete export.
- **Fix:** An export with `--member-history` closes the `Joined` gaps of its types that an export in its period has opened. The preceding export of the type must have had the history too, because the join may precede the period.
- **Test:** `TestMemberHistoryClosesTheGapOfAnotherTypesExport` and `TestMemberHistoryClosesNoGapOfAnEarlierPeriod`.
- **Cost:** None.
- **Limit:** An undated export, or one with `--allow-gap` or `_until`, closes none.

# A restore during a killed swap mixes two persons

- **ID:** import-mix-2. **Status:** fixed. **Found by:** `TestNoInterruptedCommandMixesTwoPersons`, in one of 5,314 seeds at eaba1f19 (seed 1003313). It has not been repeated on real processes.
- **Symptom:** Two sources share a chart, and a backup is made. One source unbinds its patient. The other confirms a swap of that chart, and is killed before it writes the chart's members.
  `restore --overwrite` brings the first source's entries back. The swap is then finished, and gives the chart to another person beside those entries, without a conflict.
- **Cause:** Restore skips a chart by its `ReassignedAt`, which the killed run had not written yet. A swap removes only its own source's entries.
  The rule that [no command overlaps a change of bindings](../import-bindings.md#half-finished-changes-of-bindings) did not cover restore.
- **Fix:** `restore --overwrite` refuses to start while a source has an unfinished change of bindings. A damaged state, and one that this backup has written, do not count.
  A restore without `--overwrite` stays possible, because the unfinished command may need lost records.
- **Not built:** A confirmation that gives a chart to another person could refuse while the chart has entries of any source that is not bound to it.
  That would also cover a restore before the confirmation, or one of lost lists, where only the operator's review does now.
- **Test:** `TestRestoreDuringAKilledSwapMixesNoPersons`. The binding models and `TestNothingAfterAKilledSwapMixesTwoPersons` accept the refusal.

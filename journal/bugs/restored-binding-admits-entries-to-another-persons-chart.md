# A restored binding admits entries to another person's chart

- **ID:** erasure-model-3. **Status:** narrowed. Two persons can still share an incomplete list.
- **Found by:** seed 6105003 of `TestNoSequenceOfFaultsGivesAWrongChart`.
- **Symptom:** After the backup, a patient is unbound, and another source's patient gets the chart. A recovery loses the chart's `Patient`, its shard and the first patient's binding. Restore skips the chart, but the next import of the first source adds that patient beside the other's surviving list.
- **Cause:** Restore returns the backup's binding and chart shard also for a chart that it skips, and import admits a bound patient without reading the lists.
- **Fix:** When restore skips a lost `Patient`, it gives the chart's newer surviving lists its own mark, which no import removes. Import can still add the entries, but the list is no answer.
- **Test:** `TestRestoredBindingGivesNoAnswerWithAnotherPersonsEntries`. `TestRestoredBindingAddsNoEntryToAnotherPersonsList` is the expected failure of the rest.
- **Cost:** Those lists need `restore --keep-stored`, which must follow the repeated imports.

# A restored binding admits entries to another person's chart

- **ID:** erasure-model-3. **Status:** fixed.
- **Found by:** seed 6105003 of `TestNoSequenceOfFaultsGivesAWrongChart`.
- **Symptom:** After the backup, a patient is unbound, and another source's patient gets the chart. A recovery loses the chart's `Patient`, its shard and the first patient's binding. Restore skips the chart, but the next import of the first source adds that patient beside the other's surviving list.
- **Cause:** Restore returns the backup's binding and chart shard also for a chart that it skips, and import admits a bound patient without reading the lists.
- **First fix:** When restore skips a lost `Patient`, it gives the chart's newer surviving lists its own mark, which no import removes. Import could still add the entries, and after `restore --keep-stored` the mixed list was an answer.
- **Second fix:** Import reads the lists of a chart whose `Patient` has no entry and is marked, or was skipped by a restore (`findUnprovenEntries`). Entries under the restore's mark, or of a source that is not bound to the chart, block every patient.
  The conflict's digest includes that finding, so no confirmation from the backup covers it.
- **Test:** `TestRestoredBindingGivesNoAnswerWithAnotherPersonsEntries` and `TestRestoredBindingAddsNoEntryToAnotherPersonsList`.
- **Cost:** Those lists need `restore --keep-stored`, and the chart needs a confirmation. Each check of such a chart reads its 69 lists.
- **Limit:** An operator who runs `--keep-stored` before the first import vouches for the entries of clients and of the restored patient's own source.

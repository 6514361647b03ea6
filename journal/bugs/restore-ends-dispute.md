# A restore of the Patient list ended a dispute

- **ID:** import-lead-4. **Promises:** I7, I11, I12. **Status:** fixed.
- **Found by:** a test of a model-run tester's lead, and seed 98 of the first form of `TestChartNeverTakesAnAllergyOfAnotherPerson`.
- **Symptom:** The other person's next allergy entered the chart, after a restore of the list from before `other-person`, or from before the undo of a
  confirmation. A client's stale blind write did the latter too.
- **Cause:** A Patient without a base was not compared. One that the list already had counted as merged, whatever person the row had recorded.
- **Fix:** A Patient is compared for as long as the source has it. Only a resolution changes a row's person to another, even if the list agrees with
  the source.
- **Test:** `TestDisputeOutlastsARestore` and `TestStaleWriteOfAClientRepeatsNoUndoneConfirmation` in internal/admin/fhirimport; mutations
  `restore-ends-other-person`, `restore-repeats-a-confirmation` and `client-repeats-a-confirmation`. On real processes the first case fails before the
  fix, and passes after it.
- **Cost:** A new name and birth date need a confirmation even if a client has made exactly the same change.
- **Failed attempts:** None.

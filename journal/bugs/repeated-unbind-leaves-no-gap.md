# An unbind that was repeated after lost disks left no gap

- **ID:** s2client-fuzzer, s2chart-13. **Promise:** FH4. **Status:** fixed.
- **Found by:** a model-run developer, with a tester's fuzzer of the runbook for lost disks.
- **Symptom:** An unbound patient returned with one new allergy, so the list was incomplete. After lost disks and the repetition of those commands, it had only that allergy, and no mark.
- **Cause:** The gaps were lost with the binding. The list's ledger had survived, so the repeated unbind found no present resource to open a gap for.
- **Fix:** A departure also opens a gap for each resource that has already left the chart.
- **Test:** `TestUnbindThatIsRepeatedAfterLostDisksLeavesItsGap`, and `TestGapOfAnUnbindLastsUntilACompleteExportAfterLostDisks` for 16 sets of lost records.
- **Cost:** A resource that the source has moved to another patient opens such a gap too. A complete export closes it.

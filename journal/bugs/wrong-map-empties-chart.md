# A complete export with a wrong map left an allergy in no chart

- **ID:** import-lead-2. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a test of a model-run tester's lead.
- **Symptom:** The map moved a patient into another person's chart, and gave the former chart to nobody. The allergy was withheld from the new chart,
  and removed from the former one.
- **Cause:** Each chart decided its half of the move alone.
- **Fix:** A list that the map moves to a disputed chart is withheld too. If the new chart is undisputed, the input is that of a corrected map
  (import6-11), so the resources move, within the limits on removals.
- **Test:** `TestMapIntoADisputedChartRemovesNothing` and the model's `checkVacatedCharts` in internal/admin/fhirimport; mutation
  `disputed-move-empties-a-chart`. On real processes it fails before the fix, and passes after it.
- **Cost:** If the map was right, each removal from the former chart needs `--take-source`. The Patient itself still leaves that chart, because
  Patient lists are merged concurrently.
- **Failed attempts:** None.

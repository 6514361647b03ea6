# A corrected map does not remove a misfiled allergy

- **ID:** import6-11. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** If the complete allergies are imported before the Patients, each entry stays in the former chart as `withheld`, also after the dispute.
- **Cause:** A regression of the fix of import5-13. The Patient's `wrong-patient` also withholds the removals that the move itself makes.
- **Fix:** That conflict is no dispute in a run whose map gives the chart to no patient, since no resource can enter it.
- **Test:** `TestCorrectedMapRemovesAMisfiledAllergy` in internal/admin/fhirimport; mutation `vacated-chart-is-disputed`. The find's reproduction and its
  control pass.
- **Cost:** A complete export with a wrong map can empty such a chart, unless the new chart is disputed (bugs/wrong-map-empties-chart.md). An undo restores it.
- **Failed attempts:** None.

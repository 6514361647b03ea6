# A swapped map withheld nothing if the export had no Patients

- **ID:** import5-13. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The other person's allergy entered the chart.
- **Cause:** The Patient's `wrong-patient` did not count as a dispute.
- **Fix:** It does.
- **Test:** `TestSwappedMapWithoutPatientsWithholdsTheChart` and `TestMapThatReassignsAChartWithholdsItDespiteKeepStored` in internal/admin/fhirimport;
  mutation `misfiled-patient-is-no-dispute`. The find's reproduction and its control pass.
- **Cost:** After a corrected map, the former chart takes no change of that source until its Patient's conflict is closed, unless the map gives it to
  nobody (bugs/corrected-map-leaves-misfiled-allergy.md).
- **Failed attempts:** None.

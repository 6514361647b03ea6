# Another person's export removed the allergies of a disputed chart, and changed its drugs

- **ID:** clients4-1. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** reading, and a model-run tester of clients and import.
- **Symptom:** Import reported `patient-replaced` and withheld the new resources, but removed those that the export omitted, deleted or moved. A
  prescription of warfarin resolved to insulin.
- **Cause:** Removals and Medications were exempt from withholding.
- **Fix:** A disputed chart takes no change of that source. The run that confirms the identity makes them all.
- **Test:** `TestOtherPersonsExportRemovesNothingFromTheChart`, `TestOtherPersonsExportChangesNoDrugOfTheChart` and the operator's model in
  internal/admin/fhirimport; mutations `disputed-chart-loses-entries` and `disputed-chart-takes-medications`. The find's reproduction and its control pass.
- **Cost:** When a wrong map is corrected, a disputed chart keeps its misfiled entries, each with a conflict, until the dispute is resolved.
- **Failed attempts:** None.

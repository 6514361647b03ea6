# Another person's export removed the allergies of a disputed chart

- **ID:** import-lead-1. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** reading.
- **Symptom:** Import reported `patient-replaced` and withheld the new resources, but removed those that the export omitted, deleted or moved. The
  chart showed no allergy until the undo.
- **Cause:** Only additions and updates were withheld.
- **Fix:** Removals are `withheld` too. The run that confirms the identity makes them.
- **Test:** `TestOtherPersonsExportRemovesNothingFromTheChart` and the operator's model in internal/admin/bulk; mutation
  `disputed-chart-loses-entries`.
- **Cost:** When a wrong map is corrected, a disputed chart keeps its misfiled entries, each with a conflict, until the dispute is resolved.
- **Failed attempts:** None.

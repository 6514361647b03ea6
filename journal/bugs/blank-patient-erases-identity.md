# A Patient that was blanked before its ID was reused caused no conflict

- **ID:** import5-8. **Promises:** I7. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** The new person had the former one's allergy.
- **Cause:** A Patient without name and birth date erased those of its row.
- **Fix:** The row keeps them, and is compared if the entry has neither.
- **Test:** `TestChartTakesNoAllergyOfAnUnconfirmedPerson` in internal/admin/fhirimport; mutation `blank-patient-erases-the-person`. The find's reproduction
  and its control pass, once their final message skips the Patient without a name.
- **Cost:** None known.
- **Failed attempts:** None.

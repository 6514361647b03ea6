# A clinician who removed the wrong Patient let his allergies in

- **ID:** import5-5. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of the fixes to import.
- **Symptom:** `other-person` closed, and the next export entered the chart.
- **Cause:** Only entries in the list were compared.
- **Fix:** A deleted entry is compared by its row's name and birth date.
- **Test:** `TestClientsRemovalOfTheOtherPersonEndsNoDispute` in internal/admin/fhirimport. The find's reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

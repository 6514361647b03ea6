# An erasure keeps a client's entry in a chart that release 0.6.0 has vacated

- **ID:** s3erase-4. **Promises:** ER2 and ER4, as docs/erasure.md extends them to former charts. **Status:** fixed. It remains of [s1erase-4](erasure-leaves-a-patient-whom-an-earlier-release-moved.md).
- **Found by:** a model-run tester of erasure and the administrator's commands.
- **Symptom:** A clinician records a patient's allergy in the wrong chart, and removes it. Release 0.6.0 moves the patient, who is erased after the upgrade and before the source's next import.
  Clients read that allergy in the former chart's history, also after an import and a second erasure.
- **Cause:** Without a departure, `findFormerLists` names only the lists that the source has written. `addUnrecordedDepartures` then skips the patient as erased.
- **Fix:** If a former chart lacks the departure, `addEditedLists` covers each of its other lists as a departure at its current version would: if an archive may have a client's earlier value.
- **Test:** `TestErasureCoversAClientsListInTheChartOfAnUnrecordedDeparture` in internal/admin/fhirimport.
- **Cost:** One read for each type of such a chart. Those lists also lose their history since the move, because nothing records its version.

# An erasure covers a chart, and not a person

- **ID:** 0.6 listed-10. **Status:** fixed for imports, open for mentions. The history of a former chart is [fixed](../departures.md).
- **Found by:** a model-run reader of the manual's limits.
- **Symptom:** A patient map that names a new chart imports an erased patient again. A resource in another chart that mentions the patient stays.
- **Cause:** The list of erasures has only chart IDs and keys. An erasure destroys the bindings, which alone connect a source's patient to the chart.
- **Fix:** The list names the sources' patients of each erased chart, by the hash of their IDs. Import blocks such a patient in any other chart until an operator confirms it.
- **Test:** `TestErasedPatientIsImportedIntoNoOtherChartWithoutAConfirmation` and `TestRestoredBindingImportsNoErasedPatient` in internal/admin/fhirimport.
- **Cost:** A returning patient needs a confirmation, and so does one who was bound to the erased chart by mistake. The conflict's binding has the patient's ID and hashes of the name. A binding has one more objection, which release 0.6.0 takes for a dispute.
- **Failed attempts:** None was built. Skipping the patient without a conflict was rejected, because a mistakenly bound patient would silently lose all further imports.
- **Open:** A resource in another chart is that chart's data, and only its source can say what to remove. `TestErasureRemovesTheMentionsInOtherCharts` is expected to fail. Removing a reference's `display` was considered: free text would remain, and the source's next change of that resource would bring it back.
  An erasure by release 0.6.0 names no patients, and no fix is possible for it: it has destroyed every record that connects the source's patient to the chart, so the cluster is the same as if that patient were new.
- **Since 0.8.0:** An erasure [is final](../final-erasure.md). docs/known-issues.md says what remains of this bug.

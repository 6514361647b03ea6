# A source's second patient joins the chart of one without a Patient

- **ID:** bindings-lead-1. **Promises:** that no chart mixes two persons. **Status:** fixed.
- **Found by:** a model-run tester of the real commands, once.
- **Symptom:** A source's patient without a `Patient` was bound to a chart, which another source then named. A second patient of the first source, with that name, was bound to the chart without `same_as`.
- **Cause:** Import looked for another patient of the same source only in a chart without a person. The model missed it for two reasons: each first export had every `Patient`, and each map had a row for every patient, so the first patient's own conflict blocked the chart.
- **Fix:** An applicant must match each bound patient of its own source by that source's descriptions, or be joined with it by the map.
- **Test:** Three histories in `testdata/bindings/first-claims.txt`, and `TestNoSourceMixesItsPatientsWithoutResources`, in internal/admin/fhirimport. That model omits `Patient` resources and rows of maps. It also found that a restore returned a former patient without a `Patient` to the chart of its successor. Such a succession now counts as a reassignment.
- **Cost:** One more confirmation or `same_as` if a source gives a new ID to a patient whose `Patient` it never exported.
- **Failed attempts:** None.

# A complete export does not close the gap of an unbound patient

- **ID:** 0.6 import-gap-1. **Promises:** that a newer complete export closes an `out-of-date` conflict. **Status:** fixed.
- **Found by:** `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts`, with seed 25, once its swaps began with `unbind`.
- **Symptom:** After `unbind`, a complete export had no resource of the patient. The patient's next resource then brought an `out-of-date` conflict and an incomplete list, although nothing was missing.
- **Cause:** Only a bound patient's gaps were compared with an export.
- **Fix:** An export also closes the gaps of a patient who claims no chart, because it then has no resource of that patient.
- **Test:** The history "a complete export without an unbound patient closes its gap" in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** None.

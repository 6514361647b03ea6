# An erased patient who was registered again had no allergies after a restore or an upgrade

- **ID:** s1erase-1. **Status:** fixed.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** A search answered 200 without entries, while import skipped the chart.
- **Cause:** Only a tombstone that this release wrote over a stored `Patient` had the mark of an erased chart. A restore skipped the key, and release 0.6.0 wrote no mark.
- **Fix:** `erase`, `erase repeat` and a restore's adoption mark the `Patient` of every finished erasure, and keep its value if it has one.
- **Tests:** `TestAdoptedErasureMarksThePatientThatRestoreHasSkipped` and `TestRepetitionMarksThePatientThatAnEarlierReleaseHasErased` in internal/admin/fhirimport.
- **Cost:** Each of these commands reads one record for each erased patient. An upgraded cluster has the marks only after `erase repeat` or its next `erase`.

# A new cluster keeps an erased patient in the former chart

- **ID:** s1erase-5. **Status:** open.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** A backup from before a patient's move is restored into a new cluster after the erasure. `restore` and `erase status` exit with 0, and the patient is the former chart's current value. After a second, later backup, the archive keeps those values.
- **Cause:** The log's erasures name only the last chart, and `loadLog` drops another cluster's `FormerLists`.
- **Plan:** Keep the keys of the former lists with the erasure. Adoption destroys their restored history, and leaves the erasure unfinished while the patient is bound there. No fix was attempted.
- **Test:** `TestAdoptedErasureCoversTheFormerChartInAnEarlierBackup` in internal/admin/fhirimport is expected to fail. The case with two backups has no test.

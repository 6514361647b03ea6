# `restore --overwrite` gave a departed patient's list to another person

- **ID:** s2ops-1. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A patient whom a client had registered got the prescription of the chart's unbound patient.
- **Cause:** Restore asked only for a reassignment, which an unbind does not record.
- **Fix:** It compares the backup's bindings with the cluster's. See [the rule](../vacated-lists.md).
- **Test:** `TestOverwriteReturnsAPatientsListOnlyToItsChart`.
- **Cost:** `--overwrite` keeps the backup's bindings in memory, reads the shard of each binding whose chart it would change, and up to 69 lists of a chart that a patient has left. It skips all lists of such a chart that has any entry.

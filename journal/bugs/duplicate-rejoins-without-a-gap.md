# A duplicate rejoins without a gap

- **ID:** s4client-2. **Promise:** FH4, I20. **Status:** narrowed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A patient with `same_as` had the chart's only allergy. It left the `Group`, and rejoined in an increment. Each import exited with 0, and the search had the total 0. It was 0 after a redaction of the duplicate too.
- **Cause:** A duplicate's `Patient` has no key, so the `Patient` list's ledger has no row from which `addRemovedMembers` or `KeepsRemovedPatient` could learn that it has left.
- **Fix** (see [the rule](../joining-patients.md)): A complete export of Patients that lacks a duplicate records that in its binding, and its return opens gaps. A redacted duplicate is a conflict of the chart's `Patient` list, so a list that has lost its entries fails. **Cost:** the shard has format 5 while the duplicate is absent.
- **What remains:** Between the omission, or `--take-source` of the redaction, and the return, the chart reads as complete without the duplicate's resources. A gap at the omission was considered and not built: a source that has merged the two patients omits the duplicate forever, so no export would close that gap. It needs a conflict that an operator can accept. `TestKnownBugChartOfAnOmittedDuplicateReadsAsEmpty` is expected to fail.
- **Test:** `TestDuplicateWhoRejoinsAGroupHasAGap`.

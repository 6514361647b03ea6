# The model of coverage failed 6 of 1,000 seeds

- **ID:** coverage-seeds. **Status:** fixed. **Found by:** `TestNoSequenceOfExportsGivesAShortCompleteList -first-seed 1000 -seeds 1000`.
- **Symptom:** A list read as complete, and lacked an allergy that the model expected. Three causes were in the rule, and one in the model.

| Seeds | Cause | Correction |
|---|---|---|
| 1295 | The undo of a first run leaves the bindings that later runs use, with their revisions. The next undo took those bindings for ended, and so removed the verdict of all their lists. | An undo asks whether an export has followed the first revision that it reverts, and no longer whether one has followed the undone run. |
| 1638 | The undo of a type's only export left an empty Bundle without a verdict beside the `Patient`. A record read served it. | A list of allergies, conditions or prescriptions that loses its last verdict is unknown while the patient is bound. |
| 1533 | A late increment counted as exact, although the export before it had `_until` and had omitted a resource that changed later. | Such an increment needs a later export without `_until`. |
| 1020, 1411, 1995 | The export had no file of allergies, and either no stated request, or `--complete` with `--allow-gap`. Import then does not count it as an export of that type, as the manual says, and the model did. | The model. |

- **What failed:** Deleting the emptied list of seed 1638. The FHIR API takes an absent list that the `Patient` names for a lost one, and would refuse to create an allergy in it.
- **Tests:** Seeds 1295 and 1533 run by default, and `undone_coverage_test.go` has the two undos.

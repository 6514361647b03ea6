# A Patient's removal from a skipped list ended its dispute

- **ID:** bulk17-2. **Promises:** I4, I7. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** B had `other-person` in A's chart, and a client saved the Patient list with a byte order mark. An export that deleted B's Patient put B's allergy into that chart.
- **Cause:** For a list that cannot be merged, only a Patient that the source still had kept the dispute.
- **Fix:** So does one whose removal has not reached the list.
- **Test:** `TestRemovalFromASkippedListEndsNoDispute` in internal/admin/fhirimport; mutation `removal-from-a-skipped-list-ends-the-dispute`.
- **Cost:** The source's changes of that chart, removals too, are withheld until the Patient list is corrected.
- **Failed attempts:** None.

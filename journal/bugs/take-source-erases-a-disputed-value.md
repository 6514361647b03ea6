# `--take-source` of `not-a-bundle` erased a record of a disputed chart

- **ID:** import14-5. **Promises:** I7, I12. **Status:** fixed.
- **Found by:** a model-run tester of import.
- **Symptom:** A client's allergy note was not a Bundle, and its chart had an open `other-person` or `wrong-patient`. `--take-source` replaced the note with an empty list.
- **Cause:** The merge discarded the value before it found that the dispute withholds the source's entries.
- **Fix:** If the replacement in a disputed chart has no entry, the value stays and the conflict stays open.
- **Test:** `TestTakeSourceErasesNoValueOfADisputedChart` in internal/admin/fhirimport; mutation `take-source-erases-a-disputed-value`.
- **Cost:** The dispute must be resolved first, or in the same command.
- **Failed attempts:** None.

# An emptied list of a Group's member fails after each export of its type

- **ID:** emptied-group-list. **Status:** open. It gives errors, and no wrong answer. **Found by:** a model-run tester, as a lead.
- **Symptom:** A source exports a `Group`'s Patients, and then its allergies. A list whose last entry the source removed long ago gets 409 from each export of allergies until the next one of the Patients.
- **Cause:** `isKnownMember` must assume that the type's newest complete export has emptied the list, and so that the patient [may have left](../lists-without-imported-entries.md).
- **Attempts:** The [condition for lists without any entry](../group-membership.md) would accept a list that a departure has just emptied, which is s3client-12.
  The list's mark dates its last import only by the importing host's clock, which orders no export. A mark with the export's time would do, but is a new format, and release 0.6.0 would keep it when it empties the list again.
- **Test:** `TestListThatItsSourceHasEmptiedStaysAnAnswerAfterALaterGroupExport`, which is expected to fail.

# A Patient record copied from another chart blocks no import of its source

- **ID:** s4chart-3. **Promise:** I14, and the comparison of each changed chart in docs/import-identity.md. **Status:** narrowed. **Found by:** a model-run tester of import's comparison of persons.
- **Symptom:** A client stored the `Patient` record of chart 43 under the key of chart 42. One source had imported both. Its next increment exited with 0, and added an allergy of patient 42 beside the other person's `Patient`. A complete export did so too, with an `unknown-history` conflict that marks no list of allergies. The copy of another source's record blocks the import. Release 0.6.0 has this bug too.
- **Cause:** `MayHaveClientStranger` (identity/client_persons.go) skips every entry with a `fullUrl` of the importing source, and `AttributeReplacedEntry` takes only that of the bound patient.
- **Fix:** In a record that a client has written, an entry whose patient was never a member of the chart counts as the client's. So it is part of the digest, and an earlier confirmation does not cover it.
- **Test:** `TestPatientCopiedFromAnotherChartBlocksItsSource`.
- **Cost:** An import reads the chart's shard whenever an edited record contradicts the patient. The confirmation is refused until the copied entry is deleted.
- **Limit:** The entry of a former member of the same source does not count as a copy, because an unbinding leaves such entries behind. `TestCopiedPatientOfAFormerMemberBlocksItsSource` is an expected failure.
- **Since 0.8.0:** Such a write is refused unless the client [declares a correction](../fixed-person.md).

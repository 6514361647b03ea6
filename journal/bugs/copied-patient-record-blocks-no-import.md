# A Patient record copied from another chart blocks no import of its source

- **ID:** s4chart-3. **Promise:** I14, and the comparison of each changed chart in docs/import-identity.md. **Status:** open. **Found by:** a model-run tester of import's comparison of persons.
- **Symptom:** A client stored the `Patient` record of chart 43 under the key of chart 42. One source had imported both. Its next increment exited with 0, and added an allergy of patient 42 beside the other person's `Patient`. A complete export did so too, with an `unknown-history` conflict that marks no list of allergies. The copy of another source's record blocks the import. Release 0.6.0 has this bug too.
- **Cause:** `MayHaveClientStranger` (identity/client_persons.go) skips every entry with a `fullUrl` of the importing source, and `AttributeReplacedEntry` takes only that of the bound patient.
- **Rule:** In an edited record, compare each entry whose patient is not a member of the chart, whichever source it names.
- **Test:** `TestPatientCopiedFromAnotherChartBlocksItsSource` is expected to fail.

# One deletion bypassed the refusal of an unsupported type

- **ID:** s3client-19. **Status:** fixed. **Found by:** a model-run tester of the clients and the FHIR API.
- **Symptom:** A complete export with a `not-supported` issue, no allergy and one deletion removed every allergy.
- **Cause:** A deletion counted as an exported resource.
- **Fix:** `Plan.ExportedTypes` has only the types of resources. The proof of a type without a manifest had the same mistake.
- **Test:** `TestDeletionShowsNoExportOfAnUnsupportedType`.

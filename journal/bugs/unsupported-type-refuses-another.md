# An unsupported type refuses the export of another

- **ID:** s3late-1. **Promise:** I4. **Status:** fixed. **Found by:** a model-run tester of the fixes of import and FHIR searches.
- **Symptom:** A warning said that `ImmunizationRecommendation` is not supported. Import refused the whole export as partial, because it had Immunizations. Release 0.6.0 does not have this bug.
- **Cause:** `addUnsupportedTypes` finds type names as substrings, and `checkUnsupportedTypes` refuses each exported one.
- **Fix:** An occurrence counts only if it is no part of a longer name of an R4 type.
- **Test:** `TestUnsupportedTypeDoesNotRefuseATypeWithinItsName`.
- **Cost:** None.

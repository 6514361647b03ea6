# The first identifier of a name that is only a text was not compared

- **ID:** s3chart-6. **Promise:** I15. **Status:** fixed. **Found by:** a model-run tester of import's fixes.
- **Symptom:** A namesake joined a chart with a `text` name, and later stated another social security number. The chart kept getting that person's allergies.
- **Cause:** Import took a person without given names for one that release 0.6.0 had stored without identifiers.
- **Fix:** A bit of the stored traits says that the identifiers are known.
- **Test:** `TestFirstIdentifierOfATextNameIsCompared` in internal/admin/fhirimport.
- **Cost:** None.
- **Failed attempts:** None.

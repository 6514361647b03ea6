# A title and a family name bound twins

- **ID:** s1fhir-10. **Status:** fixed. **Found by:** a model-run tester of the FHIR API and import.
- **Symptom:** With a wrong map or shared IDs, twins named `Ms Byron`, `Van Dyke`, `Byron, Twin` or `NFN Byron` got one chart.
- **Cause:** Import took any two words for a full name.
- **Fix:** `isPersonalName` judges a name without titles and substitutes for a given name. If the name has no `given`, it also ignores `prefix`, `suffix` and particles such as `van`. What remains must be more than a family name.
  Those lists of words are finite, so a new binding also needs [evidence](../evidence-of-identity.md) of which part is a given name.
- **Left:** If a source puts an unlisted title in the position of the given name, twins have [equal descriptions](import-cannot-tell-some-persons-apart.md). Existing bindings are not judged again.
- **Cost:** A person whose `text` has a given name that is also a particle, such as `Al Smith`, needs a confirmation to join an existing chart. The hash of each name is unchanged.
- **Test:** `TestTitleAndFamilyNameProveNoMatch`, `TestTitleKeepsTheHashOfAName`, `TestSecondSourceJoinsAChartOnlyOnAgreeingEvidence`.

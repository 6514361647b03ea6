# A create could reference a Medication by the gateway's own URL

- **ID:** s1client-3. **Promise:** FH10. **Status:** fixed.
- **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A prescription whose `medicationReference` had a `display` and the `fullUrl` of a search result got 201. An import then changed its drug.
- **Cause:** The check took every unknown base URL for another server's.
- **Fix:** A new reference is refused under any base URL if its ID has the form of a served Medication's. A gateway cannot know all URLs that reach it.
- **Test:** `TestNewAbsoluteReferenceToAMedicationIsRefused`.
- **Cost:** A reference to a Medication of another maskstore cluster is refused too.

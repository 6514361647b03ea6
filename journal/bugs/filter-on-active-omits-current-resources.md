# A filter on `active` omits current resources

- **ID:** s4client-8. **Promise:** FH4. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** An export with `clinical-status=active` lacked a relapsed `Condition` and an allergy without a `clinicalStatus`. Searches for exactly those, such as the manual's `clinical-status:not=inactive,resolved`, had the total 0.
- **Cause:** `currentStatusPattern` takes `active` for every current status. It is what remains of inactive-filter.
- **Rule that would fix it:** A filter proves a search without a match only if it selects everything that the search would.
- **Test:** `TestFilterOnActiveAllergiesProvesNoEmptyList`, which is expected to fail.

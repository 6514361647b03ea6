# A filter on `active` omits current resources

- **ID:** s4client-8. **Promise:** FH4. **Status:** fixed, except for the limit below, which has no expected-failure test. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** An export with `clinical-status=active` lacked a relapsed `Condition` and an allergy without a `clinicalStatus`. Searches for exactly those, such as the manual's `clinical-status:not=inactive,resolved`, had the total 0.
- **Cause:** `currentStatusPattern` takes `active` for every current status. It is what remains of inactive-filter.
- **Fix:** The proof of an export with such a filter has `IsActiveOnly`. The gateway accepts it only for a search whose `status` or `clinical-status` is exactly `active`.
- **Tests:** `TestFilterOnActiveAllergiesProvesNoEmptyList`, `TestLastCompleteExportDecidesWhetherOnlyActiveResourcesAreProven` and `TestFilterOnActiveProvesOnlySearchesForThatStatus`.
- **Cost:** One field in each stored proof. Every other search without a match gets 409, even one for `active,on-hold` after a filter on both, and so does each in a chart without a `Patient`.
- **Rejected:** No proof from such a filter, which would fail the common search for active orders after the Bulk Data guide's own example. A table of each type's current statuses, because `unknown` may be one.
- **Limit:** Release 0.6.0 did not store the difference, so its proofs count as before until the type's next complete export. A source with such a filter imports only complete exports.

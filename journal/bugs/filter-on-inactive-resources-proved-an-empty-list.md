# A filter on inactive resources proved an empty list

- **ID:** inactive-filter. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors, as a lead.
- **Symptom:** After a complete export with `clinical-status=inactive` or `verification-status=confirmed`, a patient with an active, unconfirmed allergy read as having none.
- **Cause:** Any filter on a status counted as one that keeps the current resources.
- **Fix:** Only a filter that selects `active`, or excludes only statuses that have ended, proves an empty list.
- **Test:** Four cases beside `clinical-status=active` in internal/admin/fhirimport/exported_types_test.go.
- **Cost:** With any other such filter, a search without a match gets 409.
- **Failed attempts:** None.

# A complete listing omitted a list of a type outside R4

- **ID:** s1client-14, and a part of import-gaps. **Status:** fixed for new imports. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** Import stored a `ProcedureRequest`, and the chart's listing omitted it.
- **Cause:** Import listed every resource with a subject, while listings read only the 69 types of R4.
- **Fix:** Import refuses a patient's resource of another type. Skipping it would have dropped an order with exit code 0.
- **Left:** A listing still omits such a list that an earlier release has stored. `--empty-type` removes its entries. Servers see no keys, so a listing cannot find a key that it does not try.
  A bit in the `Patient` could report a gap, but only after the next import, and no write clears such a bit, so that chart could never be listed again.
  Trying the types of the other FHIR versions too would add reads and audit entries to every listing, and still miss a server's own types. The ledgers have the keys, but a listing would have to read all shards of every source. Neither was built.
- **Cost:** An export of STU3 or R5 must leave those types out.
- **Test:** `TestPatientsResourceOfATypeOutsideTheChartIsRefused`. `TestKnownBugListingOmitsAnEarlierListOfATypeOutsideR4` shows the rest.

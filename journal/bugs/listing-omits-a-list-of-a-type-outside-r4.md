# A complete listing omitted a list of a type outside R4

- **ID:** s1client-14, and a part of import-gaps. **Status:** fixed for new imports. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** Import stored a `ProcedureRequest`, and the chart's listing omitted it.
- **Cause:** Import listed every resource with a subject, while listings read only the 69 types of R4.
- **Fix:** Import refuses a patient's resource of another type. Skipping it would have dropped an order with exit code 0.
- **Left:** A listing still omits such a list that an earlier release has stored. `--empty-type` removes its entries. Servers see no keys, so a listing cannot find a key that it does not try.
  A bit in the `Patient` could report a gap, but only after the next import, and no write clears such a bit, so that chart could never be listed again.
  The ledgers have the keys, but a listing would have to read all shards of every source.
- **Built and dropped:** The client's and the gateway's listings also read 20 types of other FHIR versions. The expected failure then passed, and so did the gateway's tests of charts.
  But every listing of every cluster then has 89 reads and audit entries, where LS4 promises 69, and needs a scope for the further keys. Import accepted any type, so no such list closes the bug.
- **Cost:** An export of STU3 or R5 must leave those types out.
- **Test:** `TestPatientsResourceOfATypeOutsideTheChartIsRefused`. `TestKnownBugListingOmitsAnEarlierListOfATypeOutsideR4` shows the rest.

# A complete listing omitted a list of a type outside R4

- **ID:** s1client-14. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** Import stored a `ProcedureRequest`, and the chart's listing omitted it.
- **Cause:** Import listed every resource with a subject, while listings read only the 69 types of R4.
- **Fix:** Import refuses a patient's resource of another type. Skipping it would have dropped an order with exit code 0.
- **Left:** A listing still omits such a list that an earlier release has stored. `--empty-type` removes its entries.
- **Cost:** An export of STU3 or R5 must leave those types out.
- **Test:** `TestPatientsResourceOfATypeOutsideTheChartIsRefused`.

# A prescription lost its drug, or got another source's

- **IDs:** 0.6 fhir-1, 0.6 fhir-2, 0.6 fhir-15, 0.6 fhir-16, 0.6 reports-9. **Promises:** FH9, FH10, FH15, FH16, I2, I4. **Status:** fixed.
- **Found by:** model-run testers of the FHIR API and of public bug reports.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| fhir-1 | An update named north's amoxicillin, which later resolved to south's warfarin. `priorPrescription` moved in the same way. | The API stored `Medication/1` in an entry without a base URL, where it resolves by name. | It stores the target's `fullUrl`, or the relative form if the entry's own base gives that URL. The refusal of new references to Medications also covers absolute ones with a `display`. A relative reference that is already stored [no longer passes to another source](../reference-resolution.md). |
| fhir-2 | Import removed the drug of a created prescription. | It dropped the reference's base URL, and took the target for a client's Medication with the same `id`. It saw absolute references only in three members, and none in another source's entries. | [One function](../reference-resolution.md) gives the target, in any member of any entry. |
| fhir-16 | South's deletion of its `Medication/1` was a conflict for a reference to north's. | The same | The same |
| fhir-15 | The new ingredient of a Medication that only a client's entry referenced got 404. | Such a Medication kept only the ingredients that the list had had. | Its ingredients are included like those of any other Medication. |
| reports-9 | An update without `contained` left `#drug` with no target. | No check read references that begin with `#`. | 422, unless the stored resource has the same defect. |

- **Tests:** `references_test.go` in internal/fhirapi, and `client_reference_test.go` in internal/admin/fhirimport.
- **Cost:** Two more refusals, and an extension in the `meta` of a list whose relative reference has lost its only candidate. Import scans the other sources' entries of a list for its own base URL.

# A FHIR update changed what it had not edited, and dropped what it had

- **IDs:** 0.6 fhir-3, 0.6 promises-8, 0.6 fhir-4, 0.6 fhir-18. **Promises:** FH15, FH17. **Status:** fixed.
- **Found by:** model-run testers of the FHIR API and of the promises.
- **Symptom:** An edit of a dosage's text stored its dose `0.50` as `0.5`, and gave two references one version. A change from `5` to `5.0` got 200, and was not stored. An unchanged, invalid array element got 422 at a new index.
- **Cause:** An update compared whole top-level members, with numbers as `float64`, and validation compared array elements by index.
- **Fix:** The update merges recursively. It pairs the elements of an array by equality, then by their common values, and keeps equal ones in order. Validation uses the same pairs.
  A number is unedited only if it is the stored text, or what JavaScript or Python writes for that.
- **Ambiguous:** A deliberate change from `0.50` to `0.5` has the same bytes as JavaScript's. It counts as an edit only if the body has another number with a trailing zero, which is import's rule too.
  Python's `5.0` for `5.00` counts as unedited, although it is not the shortest form, because Python clients would otherwise change every such dose.
- **Tests:** `edit_test.go` in internal/fhirapi.
- **Cost:** None in formats. Above 1,024 pairs of edited elements in one array, they are paired in their order.

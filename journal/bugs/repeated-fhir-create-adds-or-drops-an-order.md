# A repeated FHIR create added an order twice, or dropped one

- **IDs:** 0.6 user-12 = 0.6 listed-4, 0.6 reports-4. **Promises:** FH1, FH11. **Status:** fixed.
- **Found by:** model-run testers who followed the manual, and who read public bug reports.
- **Symptom:** `@medplum/core` repeated a create after a 502, and the chart had two morphine orders. With an unencoded `+` in `If-None-Exist`, three copies added three orders. The order `4711,2` got 200 with the order `4711`.
- **Cause:** A create without a request ID drew a random one. Nothing compared a conditional create's resource with its own search.
- **Fix:** [An equal body from the same token](../fhir-repetitions.md) is a repetition for 15 minutes. A conditional create gets 400 unless its resource matches its search, and also for `SYSTEM|`, which an unset variable produces.
- **Tests:** `repetition_test.go` in internal/fhirapi, and `TestFHIRCreateIsRepeatedOnlyByItsOwnToken` in internal/gateway.
- **Cost:** A second, byte-equal order within 15 minutes needs an `Idempotency-Key`. There is a new error, 409 `repeated_create`.

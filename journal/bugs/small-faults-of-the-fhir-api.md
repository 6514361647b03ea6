# Small faults of the FHIR API and the gateway

Model-run testers of the FHIR API and of public bug reports saw each of these once in 0.6, and wrote no script.

| Symptom | Result | Test |
|---|---|---|
| A name of 84 bytes in `token_file` and a long `Maskstore-Actor` gave 500. | Fixed: 400 with both lengths | `TestActorThatExceedsItsLimitWithTheTokensNameIsRefused` |
| A create with `"id": null` got 422. | Fixed: the `id` is dropped before validation. | `TestTimingOfADosageIsValidated` |
| `If-None-Exist` with `a+b` never matched, and with `SYSTEM\|` matched any order. | [Fixed](repeated-fhir-create-adds-or-drops-an-order.md): 400 | `TestConditionalCreateMustMatchItsOwnSearch` |
| s1client-17: `X-Forwarded-Proto: https, https` and `Forwarded: proto=https` gave links with `http`, which would expose a token. | Fixed: the first element of either header counts. | `TestFHIRLinksHaveTheSchemeOfTheFirstProxy` |
| Validation accepted `periodUnit: "day"`, `frequency: 0`, `timeOfDay: ["25:99"]`, the year 0000 and the zone `+23:00`. | Fixed: 422, in an update only if the value has changed | `TestTimingOfADosageIsValidated`, `TestInvalidCreatesAreRefused` |
| A versioned reference is served without its `/_history/N`. | Unchanged. N is the source's version, and the API serves no history, so the whole reference could not be followed. The stored list keeps it, and the manual says so. | `TestUneditedReferencesKeepTheirVersions` |
| `POST TYPE/_search` gets 400, and `Location` has no `/_history/VERSION`. | Unchanged. The first is a missing interaction with a clear error. The second would name a URL that gets 400; the `ETag` has the version. | |

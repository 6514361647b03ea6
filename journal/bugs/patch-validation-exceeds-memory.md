# The gateway parses a large patch before it reserves memory

- **ID:** gateway2-9. **Promises:** H8. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** 24 concurrent patches of 3.9 MB, each with an object of 400,000 members, took up to 671 MiB.
- **Cause:** Validation keeps each object's member names to detect repetitions, and ran for all requests at once.
- **Fix:** Validating a patch above 32 KiB reserves ten times its size.
- **Test:** `TestLargePatchIsParsedOnlyWithAReservation` in internal/gateway. The reproduction and its control pass, in one run each, with 345 and 211 MiB.
- **Cost:** A large patch can wait for memory once more, even if it is invalid.
- **Failed attempts:** None.

# Import cannot tell some persons apart

- **ID:** 0.6 listed-2. **Status:** open. **Found by:** a model-run review of the manual's limits.
- **Symptom:** A wrong map puts two persons into one chart with exit code 0, if the chart has never had a `Patient`, or if both have the same name and birth date. docs/import-identity.md lists the other cases.
- **Cause:** In those two cases a correct map gives import the same input, and needs the opposite result.
- **Fix:** None. Import would have to demand a confirmation for every patient of a second source.
- **Test:** `TestKnownBugWrongMapIsUnnoticedWithoutEvidence` is expected to fail.
- **Failed attempts:** None in code.

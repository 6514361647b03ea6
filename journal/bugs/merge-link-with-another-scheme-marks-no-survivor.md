# A merge link with another scheme marks no survivor

- **ID:** a lead of s4client. **Promise:** FH4. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A `replaced-by` link with `http`, beside a `--base-url` with `https`, left the surviving chart unmarked.
- **Cause:** The link counted as one to another server.
- **Fix:** If only the scheme differs, the chart to which the source has bound that patient is marked too.
- **Test:** `TestMergeLinkWithAnotherSchemeMarksTheSurvivor`.
- **Cost:** Two servers that differ only in their scheme would cause a needless mark.

# The flag of a filtered increment accepts a skipped export

- **ID:** s4client-3. **Promise:** I4, I19. **Status:** fixed. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** Increments with the filter `intent=order` need `--allow-gap` every time. One export was skipped. The next import exited with 0 and no warning, and the order that the skipped export had stopped was served as active. The manual documents both meanings of the flag, but not that one cannot be had without the other.
- **Cause:** `checkFilter` requires `AllowsGap`, which also turns off `checkCoverage`. A `Group` whose server includes new members' history needs the same flag.
- **Fix** (see [the rule](../joining-patients.md)): The statement about a filter has its own flag, `--constant-filter`, which leaves the check of the period in force. **Cost:** one more flag.
- **Test:** `TestFlagOfAFilteredIncrementAcceptsNoSkippedExport`.

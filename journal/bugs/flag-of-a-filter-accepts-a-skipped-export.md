# The flag of a filtered increment accepts a skipped export

- **ID:** s4client-3. **Promise:** I4, I19. **Status:** open. **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** Increments with the filter `intent=order` need `--allow-gap` every time. One export was skipped. The next import exited with 0 and no warning, and the order that the skipped export had stopped was served as active. The manual documents both meanings of the flag, but not that one cannot be had without the other.
- **Cause:** `checkFilter` requires `AllowsGap`, which also turns off `checkCoverage`. A `Group` whose server includes new members' history needs the same flag.
- **Rule that would fix it:** Each statement of the operator has its own flag, and only one of them accepts a missing period.
- **Test:** `TestFlagOfAFilteredIncrementAcceptsNoSkippedExport`, which is expected to fail.

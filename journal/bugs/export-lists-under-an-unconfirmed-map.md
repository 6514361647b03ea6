# Export listed records under an unconfirmed map

- **ID:** tools1-2. **Promises:** X1, N13, M8, E7. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** From an old copy of the administrator's directory, five retired servers made export save an empty backup with exit code 0.
- **Cause:** Only reads and writes confirmed the map, and an empty listing causes no read.
- **Fix:** The lister confirms the map before each partition.
- **Test:** `TestListingNeedsAConfirmedMap` in internal/coordinator; mutation `listing-skips-the-confirmation`. The reproduction on real processes and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

# The line of a closed conflict released another person's withheld allergy

- **ID:** clients4-3. **Promises:** I7, I11. **Status:** fixed.
- **Found by:** a model-run tester of clients and import.
- **Symptom:** The allergy was stored by the command that rejected it, with exit code 0.
- **Cause:** Any line whose target was the current Patient counted as a confirmation, so that a killed run could be repeated.
- **Fix:** The ledger records the run that resolved an open dispute, and only that run releases anything. Import no longer infers that from the lines.
- **Test:** `TestLineOfAClosedDisputeReleasesNothing` in internal/admin/fhirimport; mutation `confirmation-outlasts-its-run`. The find's reproduction and
  its control pass.
- **Cost:** The ledger has one more field, which release 0.3.0 ignores.
- **Failed attempts:** None.

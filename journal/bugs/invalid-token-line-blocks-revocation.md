# An invalid line in the token file blocks every revocation

- **ID:** none. **Promises:** H11. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors.
- **Symptom:** With one short token in the file, a removed token still read and wrote 10 s later.
- **Cause:** Any error kept the previous set of tokens.
- **Fix:** A reload applies the valid lines and logs the invalid one. A start still refuses the file.
- **Test:** `TestTokenFile` in internal/gateway.
- **Cost:** None known.
- **Failed attempts:** None.

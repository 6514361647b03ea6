# A reused request ID joins `If-Match` and `If-None-Match`

- **ID:** gateway-lead-9. **Promises:** H3. **Status:** fixed.
- **Found by:** a model-run tester of the clients, by reading.
- **Symptom:** A PUT with `If-None-Match: *` counted as a copy of one with `If-Match: *`, the same ID and the same body. It has not run on real processes.
- **Cause:** A request's identity hashed the ETags of both headers as one list.
- **Fix:** It hashes two lists.
- **Test:** `TestOppositeConditionsAreDifferentRequests` in internal/gateway.
- **Cost:** None known.
- **Failed attempts:** None.

# The examples take a proxy's response for the gateway's

- **ID:** clients1-12, gateway-19. **Promises:** H14. **Status:** fixed.
- **Found by:** a model-run tester of clients and connectors, and a model-run tester of the gateway and the commands.
- **Symptom:** The Python example followed a redirect with the token, and returned an outage page as the record. The Java example took a router's 404 for an absent record.
- **Cause:** urllib follows redirects by default, and the Java example checked only the content type.
- **Fix:** The Python and curl examples fail on a redirect, all three require `Maskstore-Writer` with a value, and Java requires the code `not_found`.
- **Test:** `requireForeignResponsesFail` in test/e2e runs the three examples against such a proxy. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** Requiring an `ETag`, which a proxy's static page has too.

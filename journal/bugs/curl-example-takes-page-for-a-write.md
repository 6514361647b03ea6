# The curl example takes a proxy's page for an acknowledged write

- **ID:** gateway6-7. **Promises:** H14. **Status:** fixed.
- **Found by:** a model-run tester of the gateway's fixes.
- **Symptom:** After an outage page with status 200 in place of a PATCH's response, the example exited with 0, and the list lacked the allergy.
- **Cause:** Its PATCH, DELETE and batch read accepted any 2xx.
- **Fix:** A write requires 204, and the batch read a body of results.
- **Test:** `TestHealthyCluster/examples` in test/e2e sends each HTTP example such a page for each method. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

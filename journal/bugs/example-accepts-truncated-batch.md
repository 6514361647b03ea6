# The curl example accepts a truncated batch

- **ID:** clients12-lead-1. **Promises:** H14. **Status:** fixed.
- **Found by:** a model-run tester of the gateway, by reading.
- **Symptom:** nginx speaks HTTP/1.0 to the gateway by default, so a crash during a batch read gives 200 with truncated JSON. The example printed that as its result.
- **Cause:** It checked only the start of the response.
- **Fix:** It checks the end too.
- **Test:** `TestHealthyCluster/examples` in test/e2e.
- **Cost:** None.
- **Failed attempts:** None.

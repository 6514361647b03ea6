# A PATCH takes two timeouts

- **ID:** gateway-20. **Promises:** the timeout in docs/http-api.md. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** With a timeout of 10 s, a PATCH took 18 s.
- **Cause:** Its read and its write each started a timeout, as did both attempts to read a large value.
- **Fix:** All attempts of an operation share one timeout.
- **Test:** `TestPatchHasOneTimeoutForItsReadAndItsWrite` in internal/gateway. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.

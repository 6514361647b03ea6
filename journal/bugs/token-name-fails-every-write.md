# A token's name made its writes fail with 500

- **ID:** s1client-16. **Promises:** TK8, H6. **Status:** fixed.
- **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A token of `token_file` whose name had a soft hyphen got 500 for each write, which tells a caller to repeat it.
- **Cause:** The name begins the write's actor. The gateway checked only the length, and only if the request had `Maskstore-Actor`.
- **Fix:** It validates the whole actor, and answers 400 with the cause. Refusing the line would keep an upgraded gateway from starting, and end that token's reads.
- **Test:** `TestWriteOfATokenWhoseNameIsNoActorIsRefused`.
- **Cost:** None.

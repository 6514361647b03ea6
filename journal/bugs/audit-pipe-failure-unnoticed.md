# The gateway does not notice that its audit pipe has no reader or is removed

- **ID:** gateway-17, clients1-13. **Promises:** H10, H12. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands, and a model-run tester of clients and connectors.
- **Symptom:** An idle gateway stayed ready after the pipe's reader had exited. If the collector removed the pipe, the gateway logged to a regular file, which the collector's restart deleted.
- **Cause:** `/readyz` trusted the last append, and every missing path counted as a rotation.
- **Fix:** `/readyz` checks the file, and on Linux polls a pipe for its reader. The gateway creates no file where it had opened a pipe.
- **Test:** `TestLogFailsWhileItsPipeHasNoReaderOrIsRemoved` in internal/gateway. Each reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.

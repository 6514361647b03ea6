# One paused server added a second to every command

- **ID:** gateway-12. **Promises:** B10. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands.
- **Symptom:** Without a cookie for that server, `get` took 1.02 s instead of 0.02.
- **Cause:** `Close` waited for the handshake in order to send a Read that nobody needed any more.
- **Fix:** Once any server has answered, `Close` waits for a handshake only if more than lookups wait for it, and only until it has taken 100 ms and four round trips.
- **Test:** `TestCloseDoesNotWaitForTheHandshakeOfAPausedServer` in internal/transport/client; mutation `close-waits-for-every-handshake`. Each reproduction on real processes passes, and so does its control.
- **Cost:** A server with a slower handshake misses a command's write until an agent repairs it. A `put` still waits about 0.1 s for a paused server.
- **Failed attempts:** None.

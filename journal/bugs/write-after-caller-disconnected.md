# The gateway starts a write whose caller has disconnected

- **ID:** gateway-1, clients1-9. **Promises:** B2, B3, H1. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and the commands, and a model-run tester of clients and connectors.
- **Symptom:** nginx gave up on a PUT after 60 s, at a gateway that was paused or waited for memory, and repeated it on another. The first gateway later ran its copy, which erased an acknowledged patch.
- **Cause:** Operations ignored the end of the connection, so that a caller with a closed sending half got its response.
- **Fix:** A write checks its connection and its deadline after it has chosen its version, just before it sends the value. A copy that starts after the connection has closed therefore chooses its version later. On Linux the check asks the kernel (`POLLRDHUP`); elsewhere it relies on net/http's background read. A closure that has not reached the gateway's host cannot be seen; only `If-Match` covers that.
- **Test:** `TestResumedGatewayStartsNoWriteForAClosedConnection` in test/e2e and `TestHalfClosedConnectionIsAnswered` in internal/gateway; mutation `gateway-writes-after-disconnect`. Each reproduction and its control pass on real processes.
- **Cost:** A write on a half-closed connection gets 400 `connection_closed`, because TCP shows both closures as EOF. This reverses a choice in [http-errors.md](../http-errors.md) for writes.
- **Failed attempts:** None. Canceling the operation at EOF was rejected, because a write that is interrupted after it has sent its value can take effect late.

# Idle connections to `monitor_listen` exhaust a server's descriptors

- **ID:** tools1-15. **Promises:** N15. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** 2,100 idle connections, at a limit of 2,048 descriptors, made a server unreachable over TLS.
- **Cause:** The listener had no connection limit.
- **Fix:** It keeps 128 connections, and the repair agent's listener [up to 1,024](fleet-start-evicts-confirmations.md). Both close the oldest for a new one, with the gateway's code.
- **Test:** `TestMonitorConnectionsTakeFewDescriptors` in test/e2e. The reproduction and its control pass on real processes.
- **Cost:** None known.
- **Failed attempts:** None.

# After the renewal of an agent's certificate, no restarted server became active

- **ID:** access-1. **Promises:** F5, and that no certificate procedure needs a restart. **Status:** fixed before any release had it.
- **Found by:** a model-run tester, in the [check of the gateway and access](../independent-check-gateway-and-access.md).
- **Symptom:** On a cluster with ballots, the running repair agent got a renewed certificate or a new key. Four servers were then restarted. They were still recovering after 90 s, and writes failed. Without the renewal they were active after 3 s.
- **Cause:** An [endorsement](../agent-endorsements.md) names the serial that the signer sees on the agent's connection. The connections to the running servers kept the old certificate. The restarted server saw the new one, so no endorsement matched.
- **Fix:** A host retires each connection that it opened with another certificate than its current one. Requests in progress finish on the old connection.
- **Other options:** Endorsing the key would not cover the replacement of a key. Endorsing the ID would let a revoked certificate use the endorsements of its replacement.
- **Cost:** A renewal costs the host one handshake for each of its open connections.
- **Test:** `TestAgentIsAdmittedAfterTheRenewalOfItsCertificate` in internal/admin/provision.

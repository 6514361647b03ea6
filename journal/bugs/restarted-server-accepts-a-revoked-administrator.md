# A restarted server served a revoked admin or repair certificate until it got the list

- **ID:** network-20. **Promises:** K6. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys. The part about patches was found by reading.
- **Symptom:** A server was down during a revocation, and started while no repair agent ran. The revoked admin certificate read a value from it. A revoked client could also collect other clients' queued patches there.
- **Cause:** The recovering state protected a server only from the role `client`, because the other two roles perform the recovery, and it did not cover the queue of patches.
- **Fix:** Until its first Activate, a server treats an `admin` as a client, and refuses clients the queue. The real administrator is exempt: it authenticates with the authority's key, whose holder no revocation can stop.
- **What remained in 0.4.0:** A revoked `repair` certificate can read ciphertext from that server, store bytes and activate it, until a running agent delivers the list with its next poll. The server then counts as faulty.
  A server opens no connections (N1). With the same disk and the same requests, it cannot tell an agent that was revoked during its downtime from a valid one, whose catch-up it must accept.
  Only fresh statements of other servers, relayed by the agent, would differ. But an upgraded server must accept the catch-up of an agent of release 0.3.0 (U1), which relays none, and a thief can run that release.
  So no server that keeps U1 towards 0.3.0 can refuse at its first start. One release would have to relay the statements, and the next require them.
- **Second fix:** [Endorsements](../agent-endorsements.md), which servers require under a map with ballots.
- **Test:** `TestRestartedServerRefusesARevokedAdministrator` and `TestRestartedServerRefusesARevokedClient` in internal/admin/provision.
  `TestRestartedServerRefusesARevokedAgent` covers the agent. The unchanged reproduction and its control pass.
- **Cost:** Without a readable `ca.key`, `inspect` shows no copy of such a server. Commands that only read now load that key if they can.
- **Failed attempts:** Refusing every `admin` until an agent's first request stopped `inspect` and `recover` without an agent, and the copy to a new server.

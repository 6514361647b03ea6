# A restarted server serves a revoked admin or repair certificate until it gets the list

- **ID:** network-20. **Promises:** K6. **Status:** open.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** A server was down during a revocation, and started while no repair agent ran. The revoked admin certificate read a value from it.
- **Cause:** The recovering state protects a server only from the role `client`, because the other two roles perform the recovery.
- **Fix:** None. A server opens no connections (N1). With the same disk and the same requests, it cannot tell a repair agent that was revoked during its downtime from a valid one, whose catch-up it must accept. A fix needs a new protocol, in which the agent relays fresh statements that the other servers have signed. A running agent delivers the list with its next poll.
- **Test:** `TestRestartedServerRefusesARevokedAdministrator` in internal/admin/provision is expected to fail.
- **Cost:** None known.
- **Failed attempts:** Refusing the role `admin` until the first request of a repair agent made that test pass, but failed `TestRolesAreEnforced` and `TestServerThatKnowsOfItsRevocationIsNotReady`. By reading, it would also stop `inspect` and `recover` without an agent, and the copy to a new server, which no agent polls yet. A revoked agent would keep its access.

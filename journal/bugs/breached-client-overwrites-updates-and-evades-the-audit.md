# A breached client overwrites fleet updates, and reads without an audit row

- **ID:** 0.6 listed-14. **Status:** open for the read; fleet updates and its [blocked records](breached-client-blocks-a-record.md) are fixed.
- **Found by:** a model-run reader of the manual's limits.
- **Symptom:** A modified client that is not revoked can replace another host's fleet update, which that host then lacks until the next `fleet publish`.
  It can also fetch a value from a single server, and `audit` lists no row for that read.
- **Cause:** Only the client library refuses keys under `maskstore/hosts/`. Servers see record IDs, and cannot tell those records from others.
  An archive lists a read once b+1 members have reported it, so that liars cannot invent one, and one server's reply already has the whole value.
- **Fix:** Fleet updates have [reserved record IDs](../fleet-updates.md), which servers let clients only read. A read would need the client's signature, so that one server's report proves it; a read from a liar would still leave no row.
- **Tests:** `TestClientCannotOverwriteTheFleetUpdateOfAnotherHost` in test/e2e. `TestAuditListsAReadFromASingleServer` is an expected failure.

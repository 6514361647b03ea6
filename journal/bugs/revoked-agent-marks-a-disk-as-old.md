# A revoked agent could mark a restarted server's disk as old

- **ID:** 0.6 listed-13. **Promises:** a revoked host is locked out. **Status:** fixed.
- **Found by:** a review of [agent endorsements](../agent-endorsements.md).
- **Symptom:** A server that was down during a revocation accepted the revoked agent's mark after its restart, and was incomplete until it had been refilled. It kept its data.
- **Cause:** The server accepted that mark without endorsements, because a group that has lost most disks can endorse no agent.
- **Fix:** The mark needs as many signatures as an admission, but of another statement, which a server without data signs too. An agent asks for them after a failed admission.
- **Tests:** `TestRevokedAgentMarksNoDiskOfAServerThatMissedTheRevocation`, `TestUnadmittedAgentMarksAnOldDiskButGetsNoRecords` and `TestAgentMarksOldDisksWhenOnlyEmptiedServersCanEndorseIt` in internal/admin/provision.
- **Cost:** A failed admission takes two more round trips. No disk is marked while fewer than x+1 members of a group run, and `recover` needs more.
  An agent of cde44df9 marks no disk of an upgraded group that has lost most disks until `recover` has activated it, so that command may have to be repeated.
- **Limit:** A revoked agent can still mark a disk if x+1 members of a group lack the list or lie. Servers open no connections, so those cannot learn it.
- **Failed attempt:** Requiring an admission for the mark made it arrive after `recover` had activated the servers, which undid the recovery (ballots-lead-2).
- **Rejected on paper:** The server holds the mark until the administrator has shown the same list. That changes a boot ID during `recover`.
  Servers without data could also sign unasked, but an agent of cde44df9 would then relay their signatures instead of those that admit it.

# A revoked agent can mark a restarted server's disk as old

- **ID:** 0.6 listed-13. **Promises:** a revoked host is locked out. **Status:** open.
- **Found by:** a review of [agent endorsements](../agent-endorsements.md).
- **Symptom:** A server that was down during a revocation accepts the revoked agent's mark after its restart, and is incomplete until it has been
  refilled. It keeps its data.
- **Cause:** The server accepts that mark without endorsements, because a group that has lost most disks can endorse no agent.
- **Fix:** None.
- **Test:** `TestKnownBugRevokedAgentMarksTheDiskOfAServerThatMissedTheRevocation` in internal/admin/provision.
- **Cost:** None.
- **Failed attempts:** Requiring endorsements for the mark made it arrive after `recover` had activated the servers, which undid the recovery
  (ballots-lead-2). Servers open no connections, so one that no valid host reaches cannot learn the list.
- **A design that was not built:** The server holds an unadmitted agent's mark, and applies it once the administrator has shown the same revocation list, unless that list revokes the agent.
  `recover` would have to deliver its list before it reads the boot IDs. Otherwise the mark changes a boot ID during the run, and every recovery beside old disks must be repeated.

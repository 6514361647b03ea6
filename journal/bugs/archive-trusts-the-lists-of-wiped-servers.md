# An archive took the revocation lists of wiped servers for current

- **ID:** wiped-lists. **Status:** fixed. **Found by:** a model that checked a suspected bug on real processes.
- **Symptom:** An agent was paused during `cert revoke`. Three of six servers then lost their disks, and the others stopped. The agent's archive answered the revoked workstation.
  An agent that had restarted instead refused, but only because its archive waited for the servers' clocks.
- **Cause:** The [refresh of the list](../fresh-revocation-lists.md) counted any x answers. A server keeps its list in its data directory, and an Exchange does not say whether that is intact.
- **Fix:** The archive asks for each member's Status, and counts only those with an active partition. An Exchange follows if the map or the list differs.
- **Test:** `TestArchiveTakesNoRevocationListFromWipedServers` in internal/admin/provision.
- **Cost:** A Status instead of an Exchange for each request, and a second round trip after a change. An archive refuses while fewer than x members of the group that it asks are active.
- **Left:** A client's first refresh still counts every answer. Its operation then needs active servers, but those need not be the same ones. Nobody has tried that case.

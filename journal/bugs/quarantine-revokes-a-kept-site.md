# A quarantine revokes a site whose clients were kept

- **ID:** s2access-1. **Promises:** M10, M4. **Status:** open. It is new with the [fix for resumed changes](restored-directory-leaves-a-removed-site-unrevoked.md).
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** `cluster apply --keep-clients East` removes a dead server, and is interrupted. Its undo is refused, because that server is dead. `cluster quarantine North` then exits with 0, and has revoked East permanently.
  From another copy of the administrator's directory, the quarantine does that without the undo.
- **Cause:** `SaveSiteRemoval` replaces the saved choice before the undo has signed a map. `PlanSiteRemoval` then finds East in the map's history, and takes the missing choice for consent.
- **Proposed rule:** Keep a site's choice until the map has that site again or the change has ended. A command that finds no choice for a site that an earlier command has dropped must not revoke it permanently without a flag.
- **Test:** `TestRefusedUndoKeepsTheChoiceToKeepClients` in internal/admin/provision is an expected failure.

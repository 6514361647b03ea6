# A quarantine revokes a site whose clients were kept

- **ID:** s2access-1. **Promises:** M10, M4. **Status:** fixed. It came with an attempt at [resumed-removal](resumed-change-leaves-a-removed-site-unrevoked.md).
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** `cluster apply --keep-clients East` removes a dead server, and is interrupted. Its undo is refused, because that server is dead. `cluster quarantine North` then exits with 0, and has revoked East permanently.
  From another copy of the administrator's directory, the quarantine does that without the undo.
- **Cause:** `SaveSiteRemoval` replaces the saved choice before the undo has signed a map. `PlanSiteRemoval` then finds East in the map's history, and takes the missing choice for consent.
- **Fix:** That attempt is undone, because a permanent revocation is worse than a missing one that the administrator can make.
- **Test:** `TestRefusedUndoKeepsTheChoiceToKeepClients` in internal/admin/provision.
- **Cost:** resumed-removal was open again, until a refusal fixed it.

# Servers with empty disks confirmed an old map for `bundle`

- **ID:** tools2-8. **Promises:** K11, M8, F3. **Status:** fixed.
- **Found by:** a model-run tester of the fixes for keys and backups.
- **Symptom:** A restored directory wrote a bundle without the active value key, and exited with 0.
- **Cause:** Every reply counted, although an emptied server has forgotten the current map.
- **Fix:** In an activated cluster, only a server with a record or an active partition counts. Its epoch would not suffice, since it can have the old map from its bundle or from the same directory. `cluster inventory` shares the rule.
- **Test:** `TestEmptiedServersConfirmNoMap` in internal/admin/provision; mutation `empty-server-confirms-the-map`. The reproduction and its control pass.
- **Cost:** One more round trip to each server in the `cert` and `bundle` commands.
- **Failed attempts:** None.

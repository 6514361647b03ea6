# `bundle` handed out secrets without the active key

- **ID:** network-22. **Promises:** K11, M8. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** After a restore, `bundle client` exited with 0, and its client could not write.
- **Cause:** The command asked no server for the map.
- **Fix:** A client's or gateway's bundle needs answers from n-q+b+1 members of every group, which include a correct member of every write quorum.
- **Test:** `TestSecretsNeedEveryKeyThatWasActive` and `TestOldDirectoryWithoutServersHandsOutNothing` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** Each `bundle` connects to the servers.
- **Failed attempts:** Requiring answers in epoch 0 would forbid preparing bundles before the servers run. So a copy from before the activation that reaches no server still writes a bundle. Its client refuses to write, and `bundle install` replaces no secrets.

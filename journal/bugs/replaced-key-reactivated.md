# `key activate` reactivated a replaced key

- **ID:** network-21. **Promises:** K11. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** With the tables of `secrets.toml` in another order, a replaced key became active again.
- **Cause:** The file's order stood for the order of activation.
- **Fix:** `CheckActivation` also refuses a key that [the map lists as replaced](secrets-without-a-replaced-key.md).
- **Test:** `TestSecretsNeedEveryKeyThatWasActive` in internal/admin/provision. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.

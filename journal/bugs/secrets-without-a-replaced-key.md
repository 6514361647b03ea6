# `key add` accepted secrets without a replaced key, and its error message led there

- **ID:** network-2. **Promises:** K11, M8, B2. **Status:** fixed.
- **Found by:** a model-run tester of the network, certificates and keys.
- **Symptom:** After two rotations and a restore, the message advised appending the active key's table. The resulting file lacked the first rotation's key.
- **Cause:** The map named only the active key.
- **Fix:** The map lists every replaced key, and `key add`, `key activate` and `bundle` require all of them. The message advises copying the whole file. A map of 0.3.0 gains the list at its next rotation, from the keys that precede the new one in the file.
- **Test:** `TestSecretsNeedEveryKeyThatWasActive` in internal/admin/provision, `TestMapKeepsEveryReplacedValueKey` in internal/cluster; mutation `check-only-the-active-value-key`. The reproduction and its control pass.
- **Cost:** 4 bytes of the map for each rotation. After a rotation, `key list` of 0.3.0 reports a missing key although that client works.
- **Failed attempts:** A new field in the map was rejected: 0.3.0 refuses unknown fields, so a rotation during an upgrade would stop its hosts. The IDs extend `value_key_id`, of which 0.3.0 encrypts with the first four bytes.

# Revoking a scoped token gave it full access

- **ID:** s1client-6. **Promises:** TK4, TK5, TK7. **Status:** fixed.
- **Found by:** a model-run tester of the clients and connectors.
- **Symptom:** A secret was in `token_file`, and a scoped file restricted it. After `token revoke`, or a typing error in that file, it could write every record.
- **Cause:** The scoped file overrode the line only while it existed and was valid, and a revocation removed by name.
- **Fix:** A secret with a scoped file and any second definition is refused, also if that file is invalid but still has the hash. A revocation removes every definition of the secret, the lines first.
  That also covers a secret with two lines or two files.
- **Tests:** `TestScopedSecretWithASecondDefinitionIsRefused` and `TestRevokeRemovesEveryDefinitionOfTheSecret`.
- **Cost:** A gateway with such a secret does not start until one definition is removed. The manual never described the override.
- **Rejected:** Keeping the override would leave full access after somebody deletes the file by hand.

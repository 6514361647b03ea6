# Two runbooks gave wrong advice on repeating a revocation

- **ID:** tools4-12, tools4-14. **Promises:** U1, K5. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools and runbooks.
- **Symptom:** The upgrade's step to repeat any `cert revoke` revoked the replacement of a lost bundle (tools4-12). The manual promised that an agent delivers a list which no server had received (tools4-14).
- **Cause:** Both sentences were wrong. A revocation by ID covers every certificate so far, and an agent gets the list only from servers. The command exited with 1 in the second case, and asked for a repetition.
- **Fix:** The upgrade revokes a serial that is already revoked, which selects nothing new. The manual asks for the repetition.
- **Test:** `TestRepeatedRevocationOfASerialSparesTheReplacement` in internal/admin/provision runs the new step. Both reproductions check the manual's text, and pass with their controls.
- **Cost:** None known.
- **Failed attempts:** None.

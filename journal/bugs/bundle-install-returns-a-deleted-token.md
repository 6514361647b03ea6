# `bundle install` returns a token that was revoked by deleting its file

- **ID:** s4gate-1. **Promises:** K12, UP6. **Status:** fixed. It follows [deleted-token-file](deleted-token-file-keeps-its-tokens.md).
- **Found by:** a model-run tester of erasure, revocation and moves, on real processes.
- **Symptom:** The manual says that deleting `token_file` revokes its tokens, and that configuration management can repeat `bundle install`. After both, the token has full access again, and the command prints nothing.
  Without that repetition, the gateway does not start although it has scoped tokens, and `token add`, `list` and `revoke` exit with 1. Emptying the file has none of these effects.
- **Cause:** `InstallBundle` copies every missing file. `Set.Reload` takes a missing file for an empty one, but still returns its error, which `LoadSet` treats as fatal.
- **Fix:** `readLines` takes a missing `token_file` for an empty one, for every reader. `InstallBundle` copies that file only into a directory without a gateway's certificate and key.
  It writes the file first, so that an interrupted first installation can be repeated.
- **Cost:** A misspelled `token_file` is no error of `token add` or `token list`. A gateway without any token still refuses to start, and names the path.
- **Tests:** `TestRepeatedInstallKeepsADeletedTokenRevoked` in internal/admin/provision, and `TestDeletedOrEmptyTokenFileHasNoValidToken` in internal/token.

# A running gateway kept the tokens of a deleted `token_file`

- **ID:** deleted-token-file. **Status:** fixed. **Found by:** a model-run tester, as a lead.
- **Symptom:** After the deletion of `token_file`, its tokens kept full access until the gateway's restart. Emptying the file did revoke them.
- **Cause:** `Set.Reload` kept the last tokens after any read error, so that a wrong owner or a disk error locks no program out.
- **Fix:** A missing file has no tokens, like a missing file of a scoped token. Other read errors keep them, because those show no intent.
- **Test:** `TestDeletedOrEmptyTokenFileHasNoValidToken` in internal/token. `TestOtherFilesDoNotBlockARevocation` now makes the file unreadable instead of deleting it.
- **Cost:** If a poll falls between an editor's removal of the file and its new copy, the tokens get 401 until the next poll. An editor that truncates the file already had that effect.

# A revoked server failed the first run of `recover`

- **ID:** keys16-4. **Promises:** none. **Status:** fixed.
- **Found by:** a model-run tester of revocations.
- **Symptom:** The administrator's directory lacked the revocation of a running server. `recover` failed with "check the link", and a second run passed.
- **Cause:** [An earlier fix](recover-skips-a-slow-revocation-list.md) requires the list of every server in the survey, even after a merged list has revoked that server.
- **Fix:** If the first downloads change the list and fail on a revoked certificate, `recover` starts again. It has changed no server by then. The revoked server then counts as silent.
- **Test:** `TestRecoverRequiresNoListFromARevokedServer` in internal/harness/simulation; mutation `recover-requires-the-list-of-a-revoked-server`.
- **Cost:** One more survey in that case. A server's revocation that arrives later in the run can still fail it.
- **Failed attempts:** None.

# `CheckHealth` with an admin certificate passed while every server was recovering

- **ID:** tools1-19. **Promises:** R12, H10. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** A gateway with that certificate answered `/readyz` with 200, although every operation failed.
- **Cause:** Servers answer that role in any state, and the check ignored the state in the reply.
- **Fix:** It requires the state `active`.
- **Test:** `TestCheckHealth`.
- **Cost:** None known.
- **Failed attempts:** None.

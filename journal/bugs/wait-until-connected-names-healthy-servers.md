# `WaitUntilConnected` named healthy servers as unreachable

- **ID:** edits-9. **Promises:** R10. **Status:** fixed.
- **Found by:** a model-run tester of edits.
- **Symptom:** With 20 of 60 servers paused, it also named 2 to 6 healthy ones.
- **Cause:** It asked 16 servers at a time, and a silent one kept its slot until the deadline. [The dialer](failing-servers-use-up-the-dials.md) had the same fault.
- **Fix:** A silent server loses its slot so early that every server is asked in the first quarter of the time.
- **Test:** `TestWaitUntilConnectedNamesOnlySilentServers` in internal/coordinator; mutation `silent-server-keeps-its-slot`. Each reproduction on real processes passes, and so does its control.
- **Cost:** None known.
- **Failed attempts:** None.

# The test of released cookies sometimes timed out in its set-up

- **ID:** keys-lead-6. **Promises:** none. **Status:** fixed.
- **Found by:** a test run on a loaded machine.
- **Symptom:** `TestReleasedCookiesNeedNoHandshake` hung in 1 of 12 runs, while only programs of release 0.2.0 ran.
- **Cause:** The set-up repeats that release's `get` until it has saved six cookies. With four or five, the command can exit before another handshake ends, and did so hundreds of times in a row.
- **Fix:** Each repetition starts without cookies. The assertions are unchanged.
- **Test:** 24 of 24 runs pass, while the old set-up timed out again beside them.
- **Cost:** None known.
- **Failed attempts:** None.

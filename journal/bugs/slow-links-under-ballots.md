# Three scripts of the transport miss their limits under ballots

- **ID:** slow-link-1, slow-link-2, slow-link-3. **Status:** open.
- **Found by:** the deletion of the old write protocol. These scripts had run only without ballots, and release 0.5.0 fails them in the same way with ballots.
- **Symptom:** slow-link-1: a write of 2,000 bytes at 128 kbit/s occupies the link for 35 copies instead of at most 26, and one of 60,000 bytes at 550 kbit/s for 16.9 instead of 16.3. slow-link-2: a read behind a new firewall, beside a download, takes over 10 s instead of at most 9. slow-link-3: a write that needs a member which loses five packets takes 0.61 to 0.98 s in 60 seeds, instead of 0.46 to 0.74 s.
- **Cause:** In the small write, the last Stores arrive after the client has waited 1.5 s, so it dials, and the handshakes share the link. The other causes are unknown. In slow-link-3 the write sends the same requests as before, and the time passes inside the transport.
- **Fix:** None yet.
- **Test:** `TestWriteBehindALongQueueTakesLittleLongerThanItsCopies`, `TestReadBesideADownloadSurvivesANewFirewall` and `TestLostProbeCostsAtMost900Milliseconds` in internal/harness/simulation are expected failures with their original limits.

# Three scripts of the transport miss their limits under ballots

- **ID:** slow-link-1, slow-link-2, slow-link-3. **Status:** fixed.
- **Found by:** the deletion of the old write protocol. These scripts had run only without ballots, and release 0.5.0 fails them in the same way with ballots.
- **Symptom:** slow-link-1: a write of 2,000 bytes at 128 kbit/s occupied the link for 35 copies instead of at most 26, and one of 60,000 bytes at 550 kbit/s for 16.9 instead of 16.3. slow-link-2: a read behind a new firewall, beside a download, takes over 10 s instead of at most 9. slow-link-3: a write that needs a member which loses five packets took 0.61 to 0.98 s in 60 seeds, instead of 0.46 to 0.74 s.
- **Cause:** slow-link-1: the write checked each member whose Store still waited in its own uplink. The probes waited there too, so it dialed, and the handshakes shared the link. slow-link-3: a probe's answer allows the next repetition, but the write looked for that answer only after a backoff of up to 250 ms. slow-link-2: a request that allows a large value got more time for as long as the download lasted, although its datagram had expired. So nothing repeated it or checked its server.
- **Fix:** No check starts for a request that waits behind others whose answers still arrive. The small write then takes 18 to 25 copies, and the large one 14.4 to 15.6. A repetition is due one timeout after each further probe, and that write takes 0.47 to 0.77 s in 60 seeds. A request whose datagram has expired waits behind no large download.
- **Test:** `TestWriteBehindALongQueueTakesLittleLongerThanItsCopies` and `TestLostProbeCostsNeitherATimeoutNorADial` in internal/harness/simulation pass with the original limits. So does `TestReadBesideADownloadSurvivesANewFirewall`, whose case has not run on real processes.
- **Cost:** A check waits for as long again as the last such answer took, and at most 2 s.
- **Failed attempts:** For slow-link-2, a shorter timeout of the probes and more dials for checks each left the read at 13.1 to 13.3 s. Only postponing the expiry of a probe that waits in the uplink ended all dials, but the probes still cost the small write 28 copies. Together with the fix, it lowers the large write's dials from between 3 and 6 to at most 1, and gains no time. The fix first suppressed checks for 2 s after any earlier message's answer. Behind a firewall that let only the nearest members answer, that outlasted each request, and `TestFirewallThatFollowsAnOutageIsStillFound` failed.

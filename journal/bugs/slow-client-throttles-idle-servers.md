# One client on a slow link made idle servers refuse another client

- **ID:** edits-10, history-8, network-17. **Promises:** F4, F5, N16. **Status:** fixed.
- **Found by:** three model-run testers, of edits, of histories and of the network.
- **Symptom:** After one workstation's link gained 100 ms, 14 to 25% of a gateway's calls failed with `overloaded`, although the servers were nearly idle.
- **Cause:** A server took the median of the last 15 reports of the flows that were not dominant, even if one client had sent them all, and ignored the dominant flow's reports of an empty queue. The limit could not shorten that delay, so it fell to its minimum and stayed there.
- **Fix:** A queue at the server delays all its clients, so a report counts only as far as a second client confirms it, preferably the dominant one. The same mistake had two more forms. Old reports kept a limit on while new ones were rare; they now expire after 1 s. A longer route to the server makes all clients report a delay; a delay that does not fall during 3 s at the lowest rate is now subtracted.
- **Test:** `TestDelayOnOtherClientsLinksRestrainsNoFlow`, `TestLimitEndsSoonAlthoughReportsAreRare`, `TestReportsOfAPastCongestionStartNoLimit` and `TestLimitThatDoesNotShortenTheDelayEnds` in internal/admission; mutations `one-clients-report-restrains-others`, `old-reports-prolong-a-limit` and `ineffective-limit-lasts`. Each reproduction on real processes passes, and so does its control.
- **Cost:** A dominant client that reports no queue although there is one is not restrained. Clients are trusted, so only a defective one does that. A longer route to a server still causes refusals for up to 7 s in the test.
- **Failed attempts:** None. A median over distinct clients was rejected by reasoning: two workstations behind one slow link would outvote a gateway.

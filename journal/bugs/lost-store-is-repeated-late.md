# Packet loss slowed small writes more than in 0.3.0

- **ID:** transport2-4. **Promises:** none strictly; N11 is nearest. **Status:** fixed.
- **Found by:** a model-run tester of the client's fixes.
- **Symptom:** With two paused servers and 12% loss, 675 to 693 of 1,200 offered writes of 2 KB finished, against 907 and 915 at 5295b29. No call failed, and no release had this bug.
- **Cause:** Three fixes together. For [slow links](slow-upload-is-aborted.md), a repetition waited as if the link had 64 KiB/s, and a Store's timeout is longer. For [full disks](refused-write-blocks-reads.md), a write needs q replies to its Query. A build without all three finished 896. The last two make it more common, and more expensive, that a server uses up its repetitions. Only an answered probe allows another, and a server got one probe in 5 s.
- **Fix:** A small message waits only as long as the uplink's measured speed requires. While other members answer a stalled write, a server that has just answered gets three more probes, if the client has recently seen a loss.
- **Test:** `TestLostStoresAreRepeatedWithinAFewRoundTrips` and `TestLostProbeCostsNeitherATimeoutNorADial` in internal/harness/simulation; mutations `uplink-speed-is-not-measured` and `lost-probe-is-not-repeated`. The reproduction finishes 978, 1,031 and 1,044 writes, and its control passes.
- **Cost:** Its median is 0.13 to 0.23 s, against 0.07 to 0.09 at 5295b29, because of the wider Query. Its p90 is 0.7 to 0.8 s instead of 1.1. Behind a shaper that passes a burst at once, a client's first small write may be repeated without need, as all were at 5295b29.
- **Failed attempts:** Removing only the wait finished 670 writes. The measured speed, the former timeout and a new check after each useful one finished 718 to 786, and that timeout failed `TestWriteOnASlowLinkTakesLittleLongerThanItsCopies`. Further probes for reads too failed `TestReadOnASlowLinkDownloadsFewCopies`, with 27 copies. Further probes without a proven loss raised the failures of the scenario `congestion` from about 55 to about 250, because their answers filled the links of resumed servers; see `TestPausedServerGetsOneProbeWithoutPacketLoss` and the mutation `paused-server-gets-extra-probes`.

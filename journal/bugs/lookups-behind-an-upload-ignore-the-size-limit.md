# Reads of 50 KB and large uploads fail beside each other on a slow link

- **ID:** transport9-1. **Promises:** N7, F5. **Status:** open for the uploads. The reads are fixed in the simulator, and were not measured again on a real link.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 does not have this bug.
- **Symptom:** At 20 Mbit/s with a downlink queue of 24 KiB, 23 of 70 GETs failed beside PUTs of 1.6 MB. With a queue of 50 ms no GET fails, but 20 of 54 PUTs missed their deadline of 10 s in four runs of 120 s. Release 0.3.0 takes about 8 s for each and failed 0 of 64, while it answered a fifth as many GETs.
- **Cause:** A lookup behind an upload neither obeys nor sets the datagrams' size limit. Its b+1 providers were asked again at the same moment, so their bursts shared the queue, each lost its tail, and the eight transmissions were used up within half a second. Why the PUTs are slower is not diagnosed.
- **Fix:** Such requests are repeated one at a time, and each transmission starts at another fragment. In 60 seeds of the test below, 10 of 180 reads failed before, and none afterwards; the slowest took 1.75 s. Taking turns alone gives that result too, although the other starts are needed where a queue drops exactly the tail. The uploads have no fix.
- **Test:** `TestReadBehindAnUploadCrossesAShortQueue` in internal/harness/simulation and `TestTransmissionsCompleteAMessageThatOverflowsAQueue` in internal/transport/datagram. `TestIncompleteReplyBehindAnUploadMovesToTLS` in internal/transport/client remains an expected failure, because such a read still does not move to TLS. No test shows the slower PUTs.
- **Cost:** None so far.
- **Failed attempts:** Removing both exemptions gave 0 failed GETs in 135, but would bring back transport8-4. Moving a lookup with an incomplete reply to TLS also ended the failed GETs, but with the queue of 50 ms, 41 of 52 PUTs then failed. Variants that set the size limit too, or waited for a second or third transmission, also failed PUTs. The harness's emulated link does not reproduce the bug: with or without the fix no call failed, and reads took up to 9.6 s.

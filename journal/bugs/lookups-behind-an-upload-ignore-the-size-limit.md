# Reads of 50 KB and large uploads fail beside each other on a slow link

- **ID:** transport9-1. **Promises:** N7, F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 does not have this bug.
- **Symptom:** At 20 Mbit/s with a downlink queue of 24 KiB, 23 of 70 GETs failed beside PUTs of 1.6 MB. With a queue of 50 ms no GET failed, but 20 of 54 PUTs missed their deadline of 10 s in four runs of 120 s. Release 0.3.0 takes about 8 s for each and failed 0 of 64, while it answered a fifth as many GETs.
- **Cause of the failed reads:** A lookup behind an upload neither obeys nor sets the datagrams' size limit. Its b+1 providers were asked again at the same moment, so their bursts shared the queue, each lost its tail, and the eight transmissions were used up within half a second.
- **Cause of the failed uploads:** Datagrams have no congestion control. Each read fetched three copies of its value, which kept the downlink's queue full. The upload's TCP acknowledgements waited in that queue or were dropped, and the uplink was idle meanwhile.
- **Fix:** Incomplete replies are requested again one at a time, and each transmission starts at another fragment. A read behind an upload asks one member for its value, and waits 250 ms before it asks others. Such reads shrink the client's congestion window when they queue.
- **Test:** `TestReadBehindAnUploadCrossesAShortQueue` and `TestReadsBesideAnUploadKeepTheDownlinkQueueShort` in internal/harness/simulation, and `TestTransmissionsCompleteAMessageThatOverflowsAQueue` in internal/transport/datagram. The simulator has no TCP acknowledgements, so the second test checks the queue: it holds 0.8 copies with one reader and 2.5 with seven, instead of up to 2.9 and 8.9. It replaces an expected failure that required the move to TLS, which is a failed attempt below.
- **Cost:** A read beside an upload waits 250 ms for a provider that has just stopped. Behind a queue of 24 KiB, the slowest of 90 simulated reads takes 1.7 s instead of 1.2, and real ones can wait for the whole upload. Concurrent readers wait in the client: sixteen have a median of 0.55 s.
- **Failed attempts:** Removing both exemptions gave 0 failed GETs in 135, but would bring back transport8-4. Moving a lookup with an incomplete reply to TLS also ended the failed GETs, but with the queue of 50 ms, 41 of 52 PUTs then failed. Variants that set the size limit too, or waited for a second or third transmission, also failed PUTs. A hedge delay of 250 ms gained nothing, because the second copy was requested as soon as x other members had answered. The harness's emulated link does not reproduce the bug.

## Measurements

A gateway ran in one network namespace, and ten servers and an agent in another. Both ends of their veth pair had `tc qdisc add dev DEVICE root tbf rate 20mbit burst 16k latency 50ms`, and TCP used BBR.
One caller repeated a PUT of 1.6 MB, whose ten copies need 6.8 s. Each reader repeated a GET of its own record of 50 KB. Each row has three runs of 60 s, and all rows ran at the same time on a busy machine.

| Readers | Code | Failed PUTs | Slowest other PUT, s | GETs in each run | Failed GETs |
|---|---|---|---|---|---|
| 1 | Release 0.3.0 | 1 of 24 | 8.5 | 115, 80, 188 | 0 |
| 1 | Before the fix | 0 of 24 | 9.1 | 686, 738, 705 | 0 |
| 1 | Fixed | 0 of 27 | 7.3 | 904, 990, 999 | 0 |
| 4 | Release 0.3.0 | 0 of 23 | 9.7 | 172, 167, 239 | 0 |
| 4 | Before the fix | 13 of 21 | 9.5 | 818, 806, 796 | 1 |
| 4 | Fixed | 0 of 26 | 9.4 | 2,013, 1,631, 1,809 | 0 |
| 16 | Fixed | 0 of 23 | 9.1 | 1,466, 1,627, 1,639 | 0 |
| 1, with a downlink queue of 24 KiB | Fixed | 0 of 27 | 7.3 | 121, 148, 130 | 0 |

Each change by itself, in single runs of 40 s with four readers: with one provider in the first round, one of five PUTs failed instead of three.
With the congestion window too, none failed, and they took 7.4 to 9.4 s. With the wait for the provider too, they took 7.0 to 7.8 s.

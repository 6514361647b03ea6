# A liar's invented value made requests time out behind a correct server's download

- **ID:** transport-lead-5. **Promises:** F5. **Status:** fixed.
- **Found by:** reading. No release had the rule that it abuses.
- **Symptom:** In the simulator at 550 kbit/s, a read of 1 MiB ran beside one small read a second. Over 20 seeds it took 65 s on average if two liars answered with 4,096 invented bytes, and 40 s with 4,095. Smaller values, 2 Mbit/s and a read alone showed no difference.
- **Cause:** [One later value](bug-later-download-hides-a-dead-connection.md) from any server ended the postponement of all timeouts. Requests for the large value then timed out, and the read asked for further copies.
- **Fix:** Each server's progress postpones the requests that were due after its own download was requested, whatever other servers send. The same read takes 43 s.
- **Test:** `TestLiarsValueDoesNotEndTheWaitBehindAnEarlierDownload` in internal/rpc; mutations `liars-value-ends-every-wait` and `later-download-postpones-a-request`. It has not run on real processes.
- **Cost:** Correct servers' values no longer end [the postponement that a slow liar causes](bug-slow-read-fills-the-link.md) for a request. They still do for a connection.
- **Failed attempts:** Applying the rule to silent connections too gained nothing, and would let a liar keep a dead one open.

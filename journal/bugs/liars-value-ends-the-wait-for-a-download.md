# A liar's invented value made requests time out behind a correct server's download

- **ID:** transport-lead-5. **Promises:** F5. **Status:** fixed.
- **Found by:** reading. No release had the rule that it abuses.
- **Symptom:** In the simulator at 550 kbit/s, a read of 1 MiB ran beside one small read a second. Over 20 seeds it took 65 s on average if two liars answered with 4,096 invented bytes, and 40 s with 4,095. Smaller values, 2 Mbit/s and a read alone showed no difference.
- **Cause:** [One later value](later-download-hides-a-dead-connection.md) from any server ended the postponement of all timeouts. Requests for the large value then timed out, and the read asked for further copies.
- **Fix:** [No value of up to 128 KiB](small-reads-restart-a-large-download.md) ends the wait behind a larger one. A liar can send more only if it is asked for a value of any size. The timeouts of release 0.3.0 then apply.
- **Test:** `TestSmallValueDoesNotEndTheWaitBehindALargeDownload` in internal/rpc. It has not run with a liar on real processes.
- **Cost:** None known.
- **Failed attempts:** Letting each server's progress postpone every request that was due after its download began [delayed small reads by 8 s](large-download-delays-small-reads.md), and was undone.

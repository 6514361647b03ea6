# The speed of a restore

## The problem

Release 0.4.0 restored 1,600 records/s from a host 20 ms away, and sent 59 KB for each record of 2 KB. That is 14 hours for 80 million records, while clients are refused.
The target is 10,000 records/s from one host, and the use of several hosts.

## One host

`BenchmarkRestore` restores incompressible records of 2 KB into ten server processes, through the harness's network with a round trip of 20 ms. The emulation uses the restoring process's CPU.
These are three alternated runs of 250,000 records on one 32-core machine:

| Design | Round trips | Records/s | CPU seconds of all processes | Bytes on loopback for each record |
|---|---|---|---|---|
| Read, then a write with ballots | 3 | 13,591, 13,647, 14,108 | 353 to 407 | 29,700 |
| **No read while the records turn out to be absent** | 2 | 18,356, 17,879, 16,893 | 261 to 274 | 28,500 |

Ballots alone already store each value once on each server, and meet the target. Skipping the read adds 31%. The write's Prepare shows whether the record has a version, and if it has one, restore compares as before.
So this needs no trust in the suspension, and a repeated restore wastes at most the writes in flight.

On ten cores both designs reach about 9,400 records/s, in one run of 100,000 records each, because the servers use most of the CPU.

A Store without a Prepare would save one of the three messages to each server. It was not built: a server would need a new request that stores only into an absent record,
and two restores of one record would need their own rule. The ten copies of the value are 72% of the bytes already.

### What failed

The first version was slower than the read: 4,700 to 5,900 records/s against 8,000 to 9,000, on ten cores. The window of tasks halves when a read takes 200 ms longer than usual, and I gave it the Prepares' latencies instead.
A Prepare needs eight replies and a read five, so a few busy servers kept the window at a third of its size. Now Prepares only let it grow, and one record in 16 is still read.

## Several hosts

| Question | Chosen | Rejected, and why |
|---|---|---|
| How are records divided? | By a hash of the chart, or else of the key | By partition: a chart's `Patient` must follow its lists. |
| Who ends the suspension? | Part 1 | Whichever part finishes last: every host would need the authority key, and two copies of it can fork the map. |
| How does it know that the others have finished? | Receipts in one record, which name the suspension, the backup, the count and `--overwrite` | A final pass that compares every record takes as long as a restore from one host. Receipts in files must be carried between hosts. |

Each part reads the whole file two to four times. Verification runs at 163,000 records/s, so that limits the useful number of hosts to about five, unless the format gets an index.
Three parts in one process reached 21,610 records/s in one run, where they share the machine with the servers. Separate hosts have not been measured.

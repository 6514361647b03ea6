# Fixtures of release 0.2.0, and clients of two releases

## Problem

Only the files of 0.1.0 were fixtures. Release 0.2.0 (10a8415) added conditional writes, cookies and a second storage format. Its clients also keep
running during an upgrade, and clients are the ones that run Paxos: if two releases disagreed on a slot, an auxiliary ID or a log, each could win the same slot.

## The archive

`create-0.2.0.sh` uses only the release's binary. The archive has 400 KB.

| Part | How it is made and checked |
|---|---|
| Data directories | Killed servers, after a compaction and during a write. Each must count as many records as the release's own server does: 33, and 34 on the four with a pending write. |
| Decided conditional writes | Chains after a `Put` and after absence, a conditional delete, and five chains on one record, which use every pair of registers. Each takes its successor. The release's text of each version matches nothing, unless a blind write made it. |
| Interrupted conditional writes | Killing a client at a random time gives no known state. Instead `prlimit` leaves each log room for the promise only, or also for the accepted value but not the record's copy. The next `PutIf` succeeds in the first case, and completes the proposed value in the second. |
| Client state | Its map is newer than the bundle's. The map, the revocation list and the confirmation are opened unchanged. |
| Cookies | They expire in two days and name ports. The test moves those fields, and the dates of the servers' cookie keys, and then reads through a client that cannot dial. It skips once the certificates need renewal, two years after the archive was made. |

My first run hung: the test signed its moved map as the successor of the bundle's, but 0.2.0 activates a value key by a new epoch, so that map was a fork.

## Two releases on one record

The previous release's gateway and commands compete with this release's commands, `PutIf`, `Update`, `Patch` and `Put`. The gateway is killed every 0.7 s, and one `PutIf` in four
has a timeout of up to 15 ms, so each release meets the other's interrupted proposals. All, half or none of the six servers run the previous release. Porcupine checks each history.

A run has about 2,300 operations, 800 conflicts and 17 unknown outcomes, and each release replaces the other's write 34 to 62 times.
With this release's `getPair` shifted by one pair, the check fails for all three mixes of servers.

A write of unknown outcome could be modelled as a step that may do nothing, but the search then tries every subset of those. Here it must either match, or follow a final read that ends the history.

## Release 0.4.0, and frozen types

`create-0.4.0.sh` runs the earlier scripts with the binary of 26edd99, and adds two records whose logs hold the tags of request IDs. Its archive also has what that release
stores for the first time: the agent's disk positions, the gateway's audit spool and the administrator's export history. The release's own server counts 39 records on `s1`.

An archive sets only the fields that its run happens to need. The server's metadata and the agent's positions were JSON encodings of working structs, keyed by Go field names,
so a rename would have silently decoded a discard or an old disk's position as zero. Both now have their own types with explicit keys, and a fixture with a distinct value in every field.
A conversion between a working struct and its stored type stops compiling when either changes. The client's cookie file keeps its working types, because it is a cache whose loss costs only handshakes.

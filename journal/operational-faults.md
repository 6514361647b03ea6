# Faults that operators met in 0.2.0

Each was reported as one case. This lists the kind, the fix, and the further cases that I looked for.

## One flipped bit in each copy of the manifest

A copy was either intact or unusable, so six such servers needed `recover`. The checksum now locates the bit, as it does in a value. A manifest has no digest to confirm the correction, and heavier damage
looks like one bit with a probability of 2^-19 for each KiB. So a corrected copy counts only if no copy is intact. Two bits are never miscorrected.
Comparing the copies would fail when both have the same flip, or when one is missing; both cases are tested, with one flip in every other file at the same time. Splicing two copies with different lost blocks was not built.

## Full disks

A conditional deletion first writes a promise and a proposal, which counted as new data. A server cannot decrypt them, so it admits one that adds under half the size of its record's value.
Giving those the deletions' reserve was rejected by arithmetic: the promise of every conditional write passes that test and takes 350 bytes, and the reserve is 1% of the log, so a repeated import
of 2 KB records would have blocked blind deletions too. They have a reserve of their own. Once failed conditional writes have used it up, only blind deletions pass.
A conditional write that does not fit now fails one step later, after it has proposed, so it reports `ErrOutcomeUnknown` as a `Put` does.

The server logs the full disk once a minute, and the status that clients print names it. `status` suggested `recover` whenever a group lacked a write quorum. That was also wrong for failed disks,
undecided records and an interrupted upgrade, so it now needs inactive partitions to be the cause, and an answer from every server.

## Readiness

`/readyz` ignored the server's own certificate. The same held for a revoked certificate, an expired authority, and the repair agent. A revoked host often never receives the list, because
the others refuse it; my first test relied on that delivery and failed. `status` shows such a server as unreachable. The gateway already checked its expiry, and its health check fails once servers refuse it.

## Temporary files

SIGHUP ended `export` before it removed its temporary file. So did SIGPIPE, SIGKILL and a second SIGINT. On Linux the file now has no name until its content is complete, which leaves only the final sync.
`export` also handles SIGHUP, for other systems, unless `nohup` has disabled it. I first handled SIGHUP in every command, and took that back: `put` would have outlived the producer of its input,
and could have stored a truncated value before it saw the signal. Import's spill files were already unlinked.

## Oversized datagrams on Windows

Each is a read error there, and every read error slept for 1 ms. Errors that concern one datagram no longer do. A buffer of 64 KiB would also work, but costs that much in every client.
Sleeping only after many errors would let a broken socket occupy half a core. The test uses a mock; nothing was run on Windows.

## The upgrade from 0.1.0

The changelog installed the package a step before the outage. But the package replaces the command, and a daemon that restarts for any reason is then of the new release. The outage now starts before the installation.

I looked for an interruption that needs `recover`, and found none: a kill or a power loss at each file operation of the conversion, twice in a row, loses nothing.
With processes of 0.1.0, I upgraded two servers, wrote through the other seven, upgraded a third and the agent, killed three more as they started, and then killed all nine. All were active 2 s after their start, with all 40 values.
The danger was the advice: in that state `status` suggested `recover`.

One case remains, and needs no interruption. The directory of a server that has never stored a record equals the one in a bundle of 0.1.0, which claims to be complete on any disk. It has to count as lost.

## Packaging

The unit moved to `/usr/lib`, and a purge removes the links of its instances. A clone without tags takes the changelog's newest version with `~`, which sorts below that release and above earlier ones.
`lintian` was not available, so `packaging/verify.sh` checks these three points directly.

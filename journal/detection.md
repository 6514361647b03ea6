# Detection without false accusations

## Problem

Voting hides a liar from clients, and so also hides a break-in. An accusation leads to the quarantine of a hospital, so it has to be a proof.
Lag, restarts, old disks and crashed writers all make a correct server disagree with its group.

## What counts

| Candidate evidence | Verdict |
|---|---|
| A summary or listing that differs | No: any missed write causes it. |
| A pending version that nobody else has | No: a crashed writer causes it. A server that only invents pending versions is therefore never named; it cannot change a result either. |
| A committed version above the result of a concurrent read | No: the write may have completed in between. |
| A committed version above the result of a read that started later | Proof. A correct server commits only a stable version. |
| A value that does not hash to its digest, or a malformed frame | Proof. Storage verifies its checksums before it answers. |
| A version that is missing right after the server acknowledged it | Reported as lag, not forgery: broken storage can look the same. |

The obvious measure of lag, the share of replies below the result, is high for any distant server on a hot record. Storing the version and reading it back
takes the network out of it.

## Sampling

The coordinator's evidence covers only the servers whose replies arrive before a read ends, and an idle agent reads nothing.
So each sweep also reads one record from every server. The first version drew only as many records as cover all servers: one per sweep on nine servers.
A server that discards writes was then listed as lagging after three sweeps, and the process test took 33 s. A sweep now draws at least eight.

A server can tell an agent from a client by its certificate, and lie to clients only. Clients run the same checks and log the result.

## Partial writes

Anti-entropy first copied only the result of a read. A crashed writer's version on four of nine servers is vouched, but the other five exclude it, so a read may return either,
and the summaries could differ for good. A process test found this once reads became faster. Anti-entropy now waits for all listings and also copies vouched versions, as pending.
That alone still failed in half the runs: a busy client's read omits its Commit, so the version stayed pending on most members. The copy now uses a catch-up read, which always commits.

## Cost

A server that discards writes differs in every partition, so anti-entropy would copy records to it at its full rate forever.
A repair reads back its 1st, 2nd, 4th, ... copy and stops at the first one that is missing. It also stops after 32 partitions
whose summaries differ while their listings do not.

# Quorum sizing

## Problem

Up to b members of a group lie. A read must meet every completed write in a correct server, and must
be able to tell a written version from a forged one, by counting alone.

## Options

| Option | n at b=2 | Replies per quiet read | Why not |
|---|---|---|---|
| Majorities | 5 | 3 | One liar in the intersection gives a stale read. |
| Signed values (3b+1) | 7 | 5 | Safety would rest on every workstation's signing key, and each read would verify a signature. Our Ed25519 handshakes cost 0.5 to 0.9 ms, against about 0.15 ms for a whole operation. |
| Masking quorums, one size for reads and writes | 9 | 7 | Correct, but a read waits for the seventh server and costs 7 exchanges. |
| **Masking quorums, early decision** | 9 | 5 | Chosen. |

The write quorum is q = ceil((n+2b+1)/2). Any x = n-q+b+1 replies include a correct member of every
write quorum, so x matching replies decide. q replies are needed only when the first x differ.

## Evidence

The randomized model that preceded the implementation lowered each threshold by one at b=1, over
120,000 reads each:

| Threshold lowered | Stale reads | Forged reads |
|---|---|---|
| Votes (b+1) | 3,530 | 2,898 |
| Exclusions (x) | 3,478 | 0 |
| Committed claims (b+1) | 830 | 0 |
| Write-back quorum (q) | 450 | 0 |
| Write quorum (q) | 2,073 | 0 |
| Query (x) | 2,209 | 0 |

`TestThresholdsAreMinimalAndAvailable` checks, for every b up to 15 and n up to 64, that q is the least
size with an overlap of 2b+1, that q <= n-b and that x+b <= q. `maskstore-harness mutate` repeats the
lowering on the production code.

## What we learned afterwards

- n = 4b+1 has no slack: with b liars, a write needs every correct server. The "spare" sizes buy that slack.
- At b=1, n=5, the catch-up rule's x+1 sources equal n-b. The simulation found that a membership change,
  one more fault and a restart can then leave a partition without enough sources. n=6 removes that case.
- Members are bits in a 64-bit set, which limits n to 64 and makes a repeated reply count once by construction.

# Is there a safe rule that leaves no record undecided?

Not at n=4b+1 while b members are silent, for an agent without secrets. One spare member removes the case.
Liars that forge can be refuted, and leave none.

## The case

n=9, b=2. The whole cluster restarts, and two servers stay silent. Of the seven that answer, two list version h and five do not.
Two votes do not vouch for h, and recovering sources need six exclusions.

## Two executions that look the same

| | A | B |
|---|---|---|
| The two that list h | Correct | Byzantine; they forged h |
| The two silent ones | Correct and slow; they hold h | Correct and slow |
| The other five | Two lag, two lie, one has an old disk | Correct |
| h | Acknowledged by seven | Never written |

Both are within the budget of b liars and one old disk, and the agent receives the same messages. In A, activating the five without h
loses an acknowledged write. In B, storing h on a third server makes it vouched, and a read returns a value that no client wrote.
So a safe rule has to abstain.

## Options

| Option | Result |
|---|---|
| Accept x=5 exclusions from recovering sources | Loses h in A. The mutation `catch-up-recovering-sources` does this, and the simulator catches it. |
| Store h on the target as pending, without a Commit | The target vouches for a forgery in B. |
| A mark "may hold h" that neither vouches nor excludes | Safe, but with five such servers a read can neither return h nor exclude it. That is the same outage, with a new message type. |
| Clients sign every value, so that agents can tell A from B | Would decide it, at the price of a signature on every write, and safety would no longer rest on voting alone. Not built. |
| Activate a server that holds every listed version | Safe and built: the two holders need no decision. It does not restore service for the record. |
| Decrypt h | Was `maskstore settle` in 0.1.0, and wrong: a forger may have the secret. |

## Forgers are not silent

A forged committed version excludes nothing, so at first two forgers had the same effect as two silent servers. `scenarios/kill-all-lying.toml` ended with two undecided records,
one of them unreadable for the whole 60 s of the final reads. The argument above had seemed to cover this, but it does not: a forger has made a claim that can be tested.

A correct member commits a version only after a write quorum holds it or a higher one. If x+1 replies to later requests have nothing that high, the claim is false
and the member is Byzantine. It then counts as excluding every version. That is safe because it could have sent such a reply itself.

| Use of the proof | Verdict |
|---|---|
| Let b+1-k votes vouch, with k refuted members | Rejected: two old disks could make correct members look refuted, and a forgery would then be written back. |
| Two extra rounds in the agent, then a read that is told the liars | Built in 2f5031a, and removed. |
| The read tests the claims of its previous attempt | Chosen: no extra request. |

## How narrow it is

With b members silent, let k of the others hold h. For k > b it is vouched. Otherwise n-b-k members exclude it, and x+1 are needed.

| n | x+1 | Undecided for |
|---|---|---|
| 4b+1 | 2b+2 | k = b only |
| 4b+2 | 2b+2 | no k |
| 4b+3 | 2b+3 | no k |

So it takes a restart of most of a group, b silent members, and a write that was interrupted after exactly b Stores.
A member that is incomplete counts as silent here.
A deployment that cannot accept this uses a group size of 4b+2 or more.

## Settling

The first idea was to compute the exclusions in the command and write back only afterwards. That repeats the read's rule for no gain:
storing a version that a client really wrote is always safe, because its writer could have been slow instead of dead.
`settle` stores the highest version that decrypts on the whole group, and then runs the ordinary read, which does the excluding.
That was a mistake, because a liar can have the secrets too. See [settling by choice](settle-by-choice.md).

# The text of a version

## Problem

A condition compared only the slot: counter, time, origin and sequence. One cluster gives a slot one value, but the first conditional write of any
absent record has the slot `1-0-0000000000000000-1`, and a restore is such a write. After a restore into a new cluster, an old `ETag` therefore got 304 for
another value, and its PUT erased an edit. `recover` does the same inside one cluster when it loses the end of a chain.

## Options

| Option | Result |
|---|---|
| A random origin for the successor of an absent record | Competitors must agree on the slot. It also changes stored slots, and leaves the chains that `recover` shortens. |
| A cluster ID and a count of recoveries in the text | Every recovery would invalidate the versions of all records, and the count needs agreement. |
| Restore and `recover` write blindly, to start new chains | A restore would replace concurrent edits, and `recover` cannot rewrite a record that it has lost completely. |
| **The first 8 bytes of the digest in the text** | Nothing stored or sent changes. Every write has a random nonce, so two writes share a text with probability 2^-64. A blind write's text already had those bytes, and is unchanged. |

`IsExpected` now compares texts, as the gateway does, so Go, the commands and HTTP have one rule. Before, even a complete `Version` from `Get` matched by its slot alone.

A conditional write's text from the previous release has no digest. Nothing shows which value it meant, so it matches none. `ParseVersion` still accepts it:
its holder handles a conflict by reading again, but would report an invalid version to the user. The previous release refuses the new text, with
`ErrInvalidVersion` or 412, so a mixed fleet gives spurious conflicts and no wrong match. The exception is a PUT with `If-None-Match` and an old `ETag`, which asks for a write *unless*
the tag matches, and now proceeds.

## A version held by a call in progress

I then looked for other holders of a stale version, and found `Update` itself. A test ran a whole recovery, and another client's edit, inside the function of an `Update`
that had read a version which the recovery dropped. The `Update` proposed for the next slot and erased the acknowledged edit. A suspended workstation or a long deadline does the same.

`recover` waits 11 s before it activates a server, and reads already distrust replies that are older than 10 s. A proposer now does too: if its read began over 10 s ago,
by the wall clock, it reads the record again just before it proposes. A call with the default deadline never pays for that.

Two cases remain:

- A call whose write of step 3 or 5 is in progress during the whole recovery, and has reached no surviving disk. A bound on each write's duration would close that,
  but would fail large values on slow links. A blind write in progress has the same effect.
- `Replace` counts the 10 s from its own start, so its caller must not keep a base for long.

## Other cases examined

| Case | Finding |
|---|---|
| A later slot of a restored record's chain; a chain after a blind write, and after absence, that `recover` shortens | Faulty, fixed, and tested in Go, the commands and HTTP |
| A tombstone's version | It is a conditional or a blind write like any other. Over HTTP it never matches. |
| The zero version | It means "absent or deleted", which is a statement about the present. |
| `settle` | It writes blindly, with a new counter and nonce. |
| The batch endpoint, the audit log, `inspect` and `recover` | They print the same text. |

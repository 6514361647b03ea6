# The timestamp rule

## Problem

A write needs a version above every completed write's. Servers report their counters, and b of them may
report 0 or 2^64-1.

## Options

| Option | Outcome |
|---|---|
| The writer's clock | One round, but a skewed workstation loses later writes silently. Not linearizable. |
| Highest reported counter plus one | One liar exhausts the counter with a single reply. |
| (b+1)th highest of q replies, plus one | Safe, but always waits for 7 of 9. |
| **(b+1)th highest, as soon as it is at least the x-th lowest** | Chosen. 5 replies when they agree, never more than q. |

The (b+1)th highest is at most a correct server's counter, so liars cannot inflate it. The x-th lowest is
at least every completed write's counter. Lowering x by one gave 2,209 stale reads in 120,000 in the protocol model that preceded the implementation.
`TestSelectCounterMasksByzantineReplies` checks both bounds after every reply, on 20,000 random groups.

Concurrent writers choose equal counters. A writer ID does not break the tie, since 200 processes may
share a certificate and a frozen clock. The version therefore ends with the SHA-256 of the stored bytes,
which contain a random nonce: equal versions mean equal values.

## Changes to the first design

- **The time is compared as an unsigned number.** As a signed one, an import (counter 0) from a machine
  whose clock is before 1970 would sort below the zero version, which means "no record".
- **A write stores nothing while it knows that more than n-q members are failing.** With 3 or 4 of 9 down,
  the Query succeeds on 5 replies and the Store reaches 5 or 6 servers. That version is neither stable nor
  excluded, so it would stall reads of a record that was readable. The write now keeps querying, and fails
  with `ErrUnavailable` instead of `ErrOutcomeUnknown`. Silent members are not known to be failing, so
  this does not cover a pause.

# Time and order from the servers' clocks

**Decision:** the median of the members' wall clocks dates request IDs, and their monotonic clocks order a batch. Each reply to a Prepare has both.
The median [proved insufficient](bugs/server-clocks-expire-request-ids.md) for expiry, which now follows [the uptimes](request-ages.md).

## The problem

The fault model allows any wall clock on a client, but [one such clock](bugs/client-clocks-expire-and-order-requests.md) could expire a record's IDs, or put a failed patch after a later one.
The options below were compared on paper.

## Expiry

| Option | Against |
|---|---|
| Evict only by count | Every edited record would keep up to 1 MB for ever, and could not tell when to refuse instead of forgetting. |
| The (b+1)th highest clock | b liars and one wrong clock move it. |
| The lower of the client's and the servers' time | A slow client never expires anything, and fills the table. |
| Ages on the servers' monotonic clocks | It needs no wall clock, but needs a new table format or a time for each record in memory. |
| **The median of the replies** | It is wrong if most of a group's clocks are. |

The client's clock only selects between the two middle readings, which matters at b=0.

## Order

Concurrent patches may have any order. The one requirement is that a patch whose caller has given up precedes those that began afterwards.

| Option | Against |
|---|---|
| The order in which members received the announcements | The network can delay the failed one. |
| The median wall clock | Liars move it by the correct members' skew, which can exceed the gap between two calls. |
| The writer's own patch last | It does not order the others. |
| **A vector of monotonic readings** | 8 bytes for each member in each announcement |

A may precede B if b+1 members' readings show that A began before B ended. One of them is correct, so the claim is true.
A call's end is unknown, so its announcement states half of the time that it has run since its readings. That slack lets most concurrent calls take either order.
The relation has no total order in general, so the writer inserts each patch where all pairs have a proof, and omits one that fits nowhere. An omitted patch is announced again for the next value.

Each run of a server starts its monotonic clock at a random number. Readings from different runs, or from different servers after a change of the group, are then far apart and count for nothing.

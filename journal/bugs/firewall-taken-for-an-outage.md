# A client behind a firewall for UDP failed for minutes although a quorum was reachable over TCP

- **ID:** KB20, KB36. **Promises:** F5, N6. **Status:** fixed.
- **Found by:** the simulator. 133cd86 then hid it by ending the firewall with the fault phase.
- **Symptom:** If the first b+1 checks met stopped servers, or a short outage had used them up, a write stalled for 154 to 244 s in the first cases of the new test.
- **Cause:** Until a handshake succeeds, a firewall looks like an outage, and n-q members may have stopped, so it takes n-q+1 dials to tell. The client spent its b+1 dials at once and then gained one a minute. That one went to the first members of the group again and again.
- **Fix:** While no server answers, the client dials n-q+2 times a minute at even intervals, and takes the stalled members in turn. It starts with those that it has not seen fail. One successful handshake releases the b+1 checks, so a new firewall still costs under 3 s. The simulated firewall lasts again, for all servers or any number of them.
- **Test:** `TestTransportFindsAQuorumBehindAFirewallWithinAMinute`, which stops whichever servers the client dials first, and `TestTransportDoesNotCheckAKnownStoppedServerForANewFirewall` in internal/harness/simulation; mutations `outage-allows-no-dial`, `outage-dials-the-same-server` and `outage-dials-a-stopped-server`. `TestTroubleDoesNotMultiplyTheLoad` keeps its four dials a minute.
- **Cost:** A lasting outage costs 4 failed dials a minute instead of 1, and a process that starts during one makes b more. If a server stops unnoticed just before a new firewall and is dialed first, the fallback takes 15 s longer. A rejected cookie is replaced once in 6 s instead of 5, which keeps `TestTransportRarelyDialsLiarsWhileItStalls` within its limit.
- **Failed attempts:** None in code. A burst followed by a faster refill cannot work: with at most four dials in any minute, two at once leave the third next one a whole minute away.

## Why the rate of 0.3.0 cannot stay

N9 promised one failed check a minute, and this fix makes that four, which is N8's limit. The two cannot both hold. With UDP blocked, only a dial shows that an outage has ended,
and the next n-q dials may meet stopped members. At one dial a minute a reachable quorum therefore stays unused for up to three minutes, which is this bug.

A build that returned to one dial a minute after two minutes of outage was tried. After an outage of five minutes, its write stalled for up to 294 s, against 52 s.
Failed calls are worse than three more connection attempts a minute, so the rate stays, and the test now includes that outage.

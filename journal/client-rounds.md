# A saturated client works in rounds

## Problem

At the peak of release 0.7.0, a read cost the client 45 µs and a write 259, against a roofline of 4.7 and 18.
A prototype with its own connections, votes and timeouts needed 19 and 121, but it repeated the voting rules, and had no map changes, evidence or overload control.

# Clocks of paused virtual machines

## Problem

An acknowledgement counts for 2 s on a clock that includes suspend. A hypervisor can stop all of a guest's clocks while the guest is paused. A resumed writer could then
add an acknowledgement from a server that has since lost its disk to new ones from others. Its 24-hour confirmation of the map would not expire either. This was found by reading.

## Options

| Option | Result |
|---|---|
| A hardware or hypervisor clock | Needs privileges, and differs for each platform. |
| A confirming round after every write | Needs no clock, but adds a round trip to every write for a case that also takes a lost disk and b faults. |
| The wall clock | A step backward would extend the window. |
| Count forward steps of the wall clock, everywhere | Unsafe: a step on the agent's machine would end its 2.2 s wait early. This was my first design. |
| **Two clocks** | `Now` counts forward steps and is for things that expire. `GetUptime` does not, and is the agent's clock. |

A wrong step costs a client what a suspend does: timeouts and one confirmation. The wall and monotonic clocks are not read atomically, so a preemption between them
looks like a step back and then one forward. A calibration therefore repeats a sample that took over 250 µs.

## What remains

The guest learns of the pause only when its tools or NTP step the wall clock. A write that completes before then is not covered, and neither is an agent that is paused while it
collects confirmations of a new map, because an agent has one clock. The manual states both. The tests use simulated clocks; no virtual machine was paused.

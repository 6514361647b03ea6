# Fewer packets for workstations

## Problem

An operation of the contract's mix took 32 datagrams. An idle client asked all ten members, and three of them for the value.
No read p99 at round trips of 2 to 30 ms may become more than 3% worse, whatever b members do.

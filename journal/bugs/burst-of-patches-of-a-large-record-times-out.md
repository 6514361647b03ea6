# A burst of patches of a large record times out

- **ID:** 0.6 listed-21. **Promise:** F5. **Status:** open.
- **Found by:** the [review of patches](../patch-review.md).
- **Symptom:** Of 200 patches at once on a record of 1 MB, one or two missed their 10 s. So did one of 1,000 patches of 1 KB.
- **Cause:** Not traced on the present protocol. Those runs had no packet loss and no far member, so neither [s2core-1](editors-time-out-beside-silent-servers.md) nor [s2core-5](editors-starve-beside-far-servers.md) explains them.
- **Test:** None. The simulator's patches have neither a size nor a CPU time.
- **Attempt:** A simulator whose patches stored values of 1 MiB finished 200 patches at once within 0.35 s: from 1, 20 and 200 hosts, and from 200 with servers at 100 Mbit/s. 1,000 patches without a size took 0.3 s. That leaves the CPU time of applying them as the likely cause.

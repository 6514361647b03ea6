# The divided archive

## Reads beside a missing journal

A busy client asks five members, of which two may lie. With one journal missing, two reports can be all that remains of a read.
The archive lists such a read as unconfirmed, instead of declaring a gap.

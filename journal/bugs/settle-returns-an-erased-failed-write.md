# After lost disks, an erased failed write was served once settle had chosen it

- **ID:** s3ops-5. **Status:** partly fixed. **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** A blind write reached two servers, which then missed the erasure. After the loss of the other disks, `settle` chose it. Restore and `erase status` exited with 0, and clients read it.
- **Cause:** Each version above the tombstone counted as new data. A tombstone keeps the counter, so a failed blind write is above it. So could be a conditional write that had lost the tombstone's slot.
- **Fix:** The loser of that slot is deleted. A chosen blind write is kept, and named with exit code 1. One that liars have vouched for is named if it is dated before the erasure's end. Restore marks a choice that a later backup has as that backup's copy.
- **Test:** `TestFailedWriteThatSettleHasChosenIsErasedOrNamed`, whose deletion of a blind write is expected to fail, `TestFailedWriteThatLiarsHaveVouchedForIsNamed` and `TestChosenBlindWriteThatALaterBackupHasIsNewData` in internal/admin/fhirimport.
- **Cost:** A new blind write that `settle` has chosen gives exit code 1. A fast clock together with liars' votes passes unnoticed, as in s1ops-11.
- **Left:** Clients can read the named value until the operator erases it again. The suspension could wait for that decision instead, which was not built.
- **Failed attempts:** Deleting a choice that was dated before the erasure lost a slow client's acknowledged write (s3move-5). Deleting every chosen blind write needs no clock, but loses new data without any fault besides the lost disks.

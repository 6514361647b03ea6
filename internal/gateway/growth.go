package gateway

import (
	"context"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
)

// maxGrownValueCount bounds the operations that hold a larger value than they have reserved memory for.
const maxGrownValueCount = 4

// newReadLimit returns the limit of a write that has memory for a value of valueBytes. A much larger one overdraws the
// write budget: the operation may have its record's turn, for which the holders of that budget may be waiting.
func (h *handler) newReadLimit(c *call, valueBytes int) *records.ReadLimit {
	maxBytes, maxReadBytes := max(valueBytes+valueBytes/4, maxSmallBytes), maxSmallReadBytes // The margin is for concurrent patches.
	if valueBytes > maxSmallReadBytes {
		maxReadBytes = maxBytes
	}
	return &records.ReadLimit{MaxBytes: maxReadBytes, MaxCopyResultBytes: maxBytes, Reserve: func(ctx context.Context) (func(), error) {
		if err := h.grownValues.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		memory := h.writeBudget.newReservation(c)
		memory.overdrawBudget(writeCopyCount * maskstore.MaxValueBytes)
		return func() {
			memory.release()
			h.grownValues.Release(1)
		}, nil
	}}
}

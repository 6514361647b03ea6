package gateway

import (
	"context"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/jsonpatch"
	"pickett.example/maskstore/internal/util/clock"
)

// This file says how much memory each operation reserves, and how long a request waits for it.

const (
	// A written value up to maxSmallBytes and a read value up to maxSmallReadBytes never wait behind larger ones.
	maxSmallBytes     = 32 << 10
	maxSmallReadBytes = wire.MaxSmallValueBytes

	// writeCopyCount is how often the client may hold a value that it writes to a group of
	// the default size: once encrypted, and once in the queue of each member. See countWriteCopies.
	writeCopyCount = 11
	// parsedSizeRatio is the memory that patching a text of the smallest values keeps, as a multiple of that text.
	parsedSizeRatio = 10

	// admissionTimeout bounds the wait of a small operation, and maxQueueTime all other waits of a request together.
	admissionTimeout = time.Second
	maxQueueTime     = 2 * time.Minute
	// maxQueueTimeAfterEOF applies once a caller has closed its connection, or only its sending half.
	maxQueueTimeAfterEOF = 10 * time.Second
)

// memoryEstimate returns what an operation needs if its record's value has currentBytes. That size is a guess until the
// members have stated it. A value up to maxSmallReadBytes arrives with their first replies, so every estimate includes one.
type memoryEstimate func(currentBytes int) limits.Amount

func estimateRead(currentBytes int) limits.Amount {
	if currentBytes <= maxSmallReadBytes {
		return limits.Amount{Class: limits.SmallOperation, Bytes: maxSmallReadBytes}
	}
	return limits.Amount{Class: limits.LargeRead, Bytes: currentBytes}
}

// estimateWatch keeps the reads of watches, which can all stall or see a change at once, from taking the memory of other small operations.
func estimateWatch(currentBytes int) limits.Amount {
	amount := estimateRead(currentBytes)
	if amount.Class == limits.SmallOperation {
		amount.Class = limits.Watch
	}
	return amount
}

// estimateHistory covers the encoded and the decoded page of two archives, each with a value of the maximum size.
func estimateHistory(int) limits.Amount {
	return limits.Amount{Class: limits.LargeRead, Bytes: 5 * maskstore.MaxValueBytes}
}

// countWriteCopies is writeCopyCount for a group of any size.
func countWriteCopies(groupSize int) int { return max(groupSize+1, writeCopyCount) }

// estimateReplacement is for a PUT or a DELETE.
func estimateReplacement(copyCount, currentBytes, writtenBytes int) limits.Amount {
	amount := estimateRead(currentBytes)
	amount.Bytes += copyCount * writtenBytes
	if writtenBytes > maxSmallBytes {
		amount.Class = limits.LargeWrite
	}
	return amount
}

func estimatePatch(copyCount, currentBytes, patchBytes, pathTokenCount int) limits.Amount {
	textBytes := currentBytes + patchBytes
	byteCount := (copyCount+parsedSizeRatio)*textBytes + jsonpatch.NodeBytes*pathTokenCount
	amount := limits.Amount{Class: limits.SmallOperation, Bytes: max(byteCount, maxSmallReadBytes)}
	if textBytes > maxSmallBytes {
		amount.Class = limits.LargeWrite
	}
	return amount
}

// estimateParsing is for the parsed form of a FHIR list or resource, and for the response that is made of it.
func estimateParsing(textBytes int) limits.Amount {
	if textBytes <= maxSmallReadBytes {
		return limits.Amount{Class: limits.SmallOperation, Bytes: parsedSizeRatio * textBytes}
	}
	return limits.Amount{Class: limits.LargeWrite, Bytes: parsedSizeRatio * textBytes}
}

// holdResponse reduces reservation to the memory for a response's body, in the class of a read's value if that has room.
func (c *call) holdResponse(reservation *limits.Reservation, bodyBytes int) {
	if bodyBytes <= maxSmallReadBytes || reservation.Amount().Class == limits.SmallOperation {
		reservation.Release() // A slow caller must not hold the memory of small operations.
		c.chargeBytes(bodyBytes)
	} else if !reservation.TryReserve(estimateRead(bodyBytes)) {
		reservation.Shrink(bodyBytes)
	}
}

// reserveMemory replaces what reservation holds by amount, and waits for that if necessary.
func (c *call) reserveMemory(reservation *limits.Reservation, amount limits.Amount) *problem {
	if reservation.TryReserve(amount) {
		return nil
	}
	timeout := maxQueueTime - c.queueDuration
	if amount.Class == limits.SmallOperation {
		timeout = admissionTimeout
	}
	ctx, cancel := context.WithTimeout(c.getConnectionContext(), timeout)
	defer cancel()
	defer context.AfterFunc(c.request.Context(), func() {
		clock.Sleep(ctx, maxQueueTimeAfterEOF)
		cancel()
	})()

	startedAt := time.Now()
	err := reservation.Reserve(ctx, amount)
	if !c.isBatch { // Each read of a batch has a limit of its own.
		c.queueDuration += time.Since(startedAt)
	}
	if err != nil {
		return problemOverloaded.withDetail("timed out waiting for %d bytes of the gateway's memory (class %v)", amount.Bytes, amount.Class)
	}
	return nil
}

package gateway

import (
	"context"
	"errors"
	"mime"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/jsonpatch"
)

const patchMediaType = "application/json-patch+json"

// parsedSizeRatio is the memory that patching a text of the smallest values keeps, as a multiple of that text.
const parsedSizeRatio = 10

func (h *handler) servePatch(c *call, key string) *problem {
	// Another format, such as a JSON Merge Patch, would mean something else.
	contentType := c.request.Header.Get("Content-Type")
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType != patchMediaType {
		c.response.Header().Set("Accept-Patch", patchMediaType)
		return problemUnsupportedMediaType.withDetail("Content-Type is %q, expected %s", contentType, patchMediaType)
	}
	return h.serveBodyWrite(c, write{operation: operationPatch, key: key})
}

// validatePatch reserves memory for a large text, because the parser keeps the names of each object's members.
func (h *handler) validatePatch(c *call, text []byte) (pathTokenCount int, failure *problem) {
	memory := h.writeBudget.newReservation(c)
	defer memory.release()
	if len(text) > maxSmallBytes {
		if refusal := memory.acquire(parsedSizeRatio * len(text)); refusal != nil {
			return 0, refusal
		}
	}
	patch, err := jsonpatch.Parse(text)
	return patch.CountPathTokens(), convertError(err)
}

// executePatch first reads the record, because its size and not the patch's determines the memory of the write.
func (h *handler) executePatch(c *call, w write) (version maskstore.Version, failure *problem) {
	pathTokenCount, failure := h.validatePatch(c, w.value)
	if failure != nil {
		return version, failure
	}
	memory, valueBytes := h.writeBudget.newReservation(c), len(w.value)
	defer memory.release()
	reserve := func() *problem { return memory.acquire(maskstore.MaxValueBytes) }
	timeout := h.timeout
	failure = h.runOperation(c, &timeout, reserve, func(ctx context.Context, get getFunc) error {
		current, err := get(ctx, w.key)
		valueBytes += len(current.Value)
		if errors.Is(err, maskstore.ErrNotFound) {
			return nil // The conditions, or an earlier copy of the request, may give it another status.
		}
		return err
	})
	memory.release()
	if failure == nil && valueBytes > maxSmallBytes {
		pathBytes := jsonpatch.NodeBytes * pathTokenCount
		failure = memory.acquire(min((writeCopyCount+parsedSizeRatio)*valueBytes+pathBytes, writeBudgetBytes))
	}
	if failure != nil {
		return version, failure
	}
	return h.runWrite(c, w, &timeout, valueBytes)
}

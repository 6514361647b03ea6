package gateway

import (
	"mime"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records/jsonpatch"
)

const patchMediaType = "application/json-patch+json"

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
func validatePatch(c *call, text []byte) (pathTokenCount int, failure *problem) {
	memory := c.memory.NewReservation()
	defer memory.Release()
	if len(text) > maxSmallBytes {
		if refusal := c.reserveMemory(memory, limits.Amount{Class: limits.LargeWrite, Bytes: parsedSizeRatio * len(text)}); refusal != nil {
			return 0, refusal
		}
	}
	patch, err := jsonpatch.Parse(text)
	return patch.CountPathTokens(), convertError(err)
}

func (h *handler) executePatch(c *call, w write) (maskstore.Version, *problem) {
	pathTokenCount, failure := validatePatch(c, w.value)
	if failure != nil {
		return maskstore.Version{}, failure
	}
	return h.runWrite(c, w, func(currentBytes int) limits.Amount {
		return estimatePatch(h.copyCount, currentBytes, len(w.value), pathTokenCount)
	})
}

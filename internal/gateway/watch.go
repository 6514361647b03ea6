package gateway

import (
	"context"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// maxWatchCount leaves half of the connections to other requests.
	maxWatchCount = maxConnectionCount / 2

	defaultWatchDuration = 25 * time.Second // below the usual timeouts of proxies
	maxWatchDuration     = 2 * time.Minute  // leaves most of requestTimeout for the value
)

// waitPreferencePattern matches the preference of RFC 7240, section 4.3.
var waitPreferencePattern = regexp.MustCompile(`(?i)(?:^|,)\s*wait\s*=\s*"?([^",;\s]*)`)

// serveWatch responds like GET once the record's version differs from that in If-None-Match, or with 304 at the end of the wait.
func (h *handler) serveWatch(c *call, key string) *problem {
	if refusal := c.parseKeyAndConditions(key); refusal != nil {
		return refusal
	}
	duration, refusal := parseWatchDuration(c.request.Header)
	if refusal != nil {
		return refusal
	}
	if c.conditions.isEmpty() || c.conditions.namesReplacedWrite() {
		return h.serveGet(c, key)
	}
	known, refusal := c.conditions.parseWatchedVersion()
	if refusal != nil {
		return refusal
	}
	defer h.watchCount.Add(-1)
	if h.watchCount.Add(1) > maxWatchCount {
		c.response.Header().Set("Connection", "close")
		return problemOverloaded.withDetail("the gateway has reached its limit of %d watches", maxWatchCount)
	}

	failure := h.waitForChange(c, key, known, duration)
	if failure == nil {
		c.conditions = conditions{}
		h.serveRead(c, read{operation: operationGet, key: key}, estimateWatch)
		return nil
	}
	if failure.Status != http.StatusNotModified {
		known = maskstore.Version{}
	}
	if h.auditLog.Append(c.getConnectionContext(), addResult(h.newAuditEntry(c, operationWatch, key), known, failure)) != nil {
		failure = newAuditProblem()
	}
	if failure.Status == http.StatusNotModified {
		c.response.Header().Set("ETag", strings.TrimPrefix(c.conditions.ifNoneMatch[0], weakPrefix))
		c.response.WriteHeader(http.StatusNotModified)
	} else {
		writeProblem(c.response, failure)
	}
	return nil
}

func parseWatchDuration(header http.Header) (time.Duration, *problem) {
	match := waitPreferencePattern.FindStringSubmatch(strings.Join(header.Values("Prefer"), ","))
	if match == nil {
		return defaultWatchDuration, nil
	}
	secondCount, err := strconv.ParseUint(match[1], 10, 32)
	if err != nil {
		return 0, problemInvalidRequest.withDetail("Prefer has wait=%s, expected a whole number of seconds", match[1])
	}
	return min(time.Duration(secondCount)*time.Second, maxWatchDuration), nil
}

// namesReplacedWrite reports whether the caller's last ETag is replacedETag, so that the record has already changed.
func (c conditions) namesReplacedWrite() bool {
	return c.ifMatch == nil && len(c.ifNoneMatch) == 1 && strings.TrimPrefix(c.ifNoneMatch[0], weakPrefix) == replacedETag
}

func (c conditions) parseWatchedVersion() (maskstore.Version, *problem) {
	if c.ifMatch == nil && len(c.ifNoneMatch) == 1 {
		if version, err := ParseETag(strings.TrimPrefix(c.ifNoneMatch[0], weakPrefix)); err == nil {
			return version, nil
		}
	}
	return maskstore.Version{}, problemInvalidRequest.withDetail("expected no If-Match, and in If-None-Match one ETag of this record; " +
		"without that header, a watch returns the current record and its ETag")
}

// waitForChange returns nil once the version is above known. It polls once more when the wait ends, so that a 304 is current.
func (h *handler) waitForChange(c *call, key string, known maskstore.Version, duration time.Duration) *problem {
	ctx, cancel := context.WithTimeout(c.request.Context(), duration)
	defer cancel()
	defer context.AfterFunc(h.untilShutdown, cancel)()
	schedule := records.NewPollSchedule()
	for {
		failure := h.pollVersion(c, key, known)
		if getOutcome(failure) != problemNotModified.Code || ctx.Err() != nil {
			return failure
		}
		clock.Sleep(ctx, schedule.ComputeNextDelay())
	}
}

// pollVersion returns problemNotModified if the record's version is known, and nil if it is higher.
func (h *handler) pollVersion(c *call, key string, known maskstore.Version) *problem {
	startedAt := time.Now()
	memory := c.newOperationMemory(estimateWatch)
	defer memory.reservation.Release()
	callStore := func(ctx context.Context, _ time.Duration, limit *records.MemoryLimit) error {
		version, err := h.store.ReadVersion(ctx, key, limit)
		if err != nil {
			return err
		}
		if isChanged, err := records.DetectChange(known, version); isChanged || err != nil {
			return err
		}
		return &problemNotModified
	}
	failure := convertError(h.runOperation(c, operationWatch, key, memory, 0, callStore))
	h.observeOperation(h.newAuditEntry(c, operationWatch, key), startedAt, failure)
	return failure
}

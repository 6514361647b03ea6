package distributed

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/timer"
)

const (
	clockPath = "/v1/clock"
	partPath  = "/v1/recordings"

	uploadTimeout    = 5 * time.Minute
	uploadRetryDelay = time.Second
	maxReplyBytes    = 1024
)

// The harness reaches the collector directly, whatever proxy the environment names.
var httpClient = &http.Client{Transport: &http.Transport{}}

// Collector is the reference clock of a run, and receives its parts.
type Collector struct {
	runID         uint64
	keyCount      int
	injectorCount int
	// HasSuccessors makes the collector expect two parts of each shard. Set it before adding a part.
	HasSuccessors bool
	createdAt     time.Time
	isComplete    chan struct{}

	mutex      sync.Mutex
	parts      map[load.Shard]*Part
	shardCount int // 0 until a load process has reported
}

// NewCollector returns a collector that expects every shard of the run, and injectorCount injectors.
func NewCollector(runID uint64, keyCount, injectorCount int) *Collector {
	return &Collector{
		runID: runID, keyCount: keyCount, injectorCount: injectorCount, createdAt: time.Now(),
		isComplete: make(chan struct{}, 1), parts: map[load.Shard]*Part{},
	}
}

// Collect serves on listener until every part has arrived or ctx ends. It returns the
// parts that arrived, and an error if some are missing.
func (c *Collector) Collect(ctx context.Context, listener net.Listener) ([]*Part, error) {
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+clockPath, func(response http.ResponseWriter, _ *http.Request) {
		// The wall clock is read once, so a later step of it does not affect the run.
		_ = binary.Write(response, binary.BigEndian, c.createdAt.UnixNano()+int64(time.Since(c.createdAt))) // the caller retries
	})
	routes.HandleFunc("POST "+partPath, func(response http.ResponseWriter, request *http.Request) {
		if err := c.AddPart(request.Body); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
		}
	})
	server := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go server.Serve(listener) //nolint:errcheck // a failure shows as missing parts
	select {
	case <-c.isComplete:
		_ = server.Shutdown(ctx) // lets the last sender receive its reply
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.parts)), c.checkCompleteness()
}

// AddPart decodes and stores a part. Adding a part again replaces it.
func (c *Collector) AddPart(input io.Reader) error {
	part, err := DecodePart(input, c.keyCount)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if part.Shard.RunID != c.runID {
		return fmt.Errorf("the recording's start time is %d, expected %d", part.Shard.RunID, c.runID)
	}
	if count := part.Shard.Count; count > 0 {
		if c.shardCount > 0 && count != c.shardCount {
			return fmt.Errorf("the recording's shard count is %d, expected %d as in the others", count, c.shardCount)
		}
		c.shardCount = count
	}
	c.parts[part.Shard] = part
	if c.checkCompleteness() == nil && len(c.isComplete) == 0 {
		c.isComplete <- struct{}{}
	}
	return nil
}

func (c *Collector) checkCompleteness() error {
	injectorCount := 0
	for shard := range c.parts {
		if shard.Count == 0 {
			injectorCount++
		}
	}
	loadCount, expectedLoadCount := len(c.parts)-injectorCount, max(c.shardCount, 1)
	if c.HasSuccessors {
		expectedLoadCount *= 2
	}
	if loadCount < expectedLoadCount || injectorCount < c.injectorCount {
		return fmt.Errorf("recordings arrived from %d of %d load processes and %d of %d injectors",
			loadCount, expectedLoadCount, injectorCount, c.injectorCount)
	}
	return nil
}

// Upload sends an encoded part to the collector at address. It retries until the collector answers.
func Upload(ctx context.Context, address string, encodedPart []byte) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	for {
		_, err := callCollector(ctx, http.MethodPost, address, partPath, encodedPart)
		if _, isNetworkError := errors.AsType[net.Error](err); !isNetworkError || timer.SleepUntil(ctx, time.Now().Add(uploadRetryDelay)) != nil {
			return err
		}
	}
}

func callCollector(ctx context.Context, method, address, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("collector %s answered %s: %s", address, response.Status, bytes.TrimSpace(reply))
	}
	return reply, err
}

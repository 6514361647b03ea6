package runner

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/harness/load"
)

const (
	maxIdleConnectionCount = 16 // of each client
	idleConnectionTimeout  = 5 * time.Second
)

// gatewayClient is a load.VersionedClient that calls the HTTP API. It cannot delete.
type gatewayClient struct {
	http       *http.Client
	recordsURL string
	token      string
}

// insertGatewayClients returns all clients of shard in order. The gateway is that of the gateway.toml beside client.toml.
func (e *experiment) insertGatewayClients(shard load.Shard, goClients clientSet) ([]load.Client, error) {
	if !e.UsesGateway() {
		return goClients, nil
	}
	directory := filepath.Dir(e.clientConfigPath)
	file, configErr := config.LoadGateway(filepath.Join(directory, "gateway.toml"))
	token, tokenErr := os.ReadFile(filepath.Join(directory, provision.GatewayTokenFileName))
	if err := errors.Join(configErr, tokenErr); err != nil {
		return nil, fmt.Errorf("a workload has gateway = true: %w", err)
	}
	clients := slices.Clone(goClients)
	for position, index := range shard.ListClients(&e.Plan) {
		if e.IsGatewayClient(index) {
			transport := &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionCount, IdleConnTimeout: idleConnectionTimeout}
			clients = slices.Insert(clients, position, load.Client(&gatewayClient{
				http: &http.Client{Transport: transport}, recordsURL: "http://" + file.Listen + "/v1/records/",
				token: strings.TrimSpace(string(token)),
			}))
		}
	}
	return clients, nil
}

// sendRequest returns the response's body and ETag, and an error of package load for each status that has one.
func (c *gatewayClient) sendRequest(ctx context.Context, method, key string, header http.Header, value []byte) (load.State, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.recordsURL+url.PathEscape(key), bytes.NewReader(value))
	if err != nil {
		return load.State{}, err
	}
	request.Header = header
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return load.State{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return load.State{}, err
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusNoContent:
		return load.State{Value: body, Exists: true, Version: response.Header.Get("ETag")}, nil
	case http.StatusNotFound:
		return load.State{}, load.ErrNotFound
	case http.StatusPreconditionFailed:
		return load.State{}, load.ErrConflict
	case http.StatusServiceUnavailable:
		return load.State{}, fmt.Errorf("%w: %s", load.ErrUnavailable, body)
	}
	return load.State{}, fmt.Errorf("the gateway responded %s: %s", response.Status, body)
}

// Get implements load.Client.
func (c *gatewayClient) Get(ctx context.Context, key string) ([]byte, load.Trace, error) {
	state, err := c.sendRequest(ctx, http.MethodGet, key, http.Header{}, nil)
	return state.Value, load.Trace{}, err
}

// Put implements load.Client.
func (c *gatewayClient) Put(ctx context.Context, key string, value []byte) (load.Trace, error) {
	_, err := c.Write(ctx, key, nil, value)
	return load.Trace{}, err
}

// GetState implements load.VersionedClient.
func (c *gatewayClient) GetState(ctx context.Context, key string) (load.State, load.Trace, error) {
	state, err := c.sendRequest(ctx, http.MethodGet, key, http.Header{}, nil)
	if errors.Is(err, load.ErrNotFound) {
		err = nil
	}
	return state, load.Trace{}, err
}

// Write implements load.VersionedClient.
func (c *gatewayClient) Write(ctx context.Context, key string, expected *load.State, value []byte) (load.WriteReport, error) {
	// With the name Idempotency-Key, net/http would repeat the request, and 503 would describe only the last copy.
	header := http.Header{"Maskstore-Request-Id": {rand.Text()}}
	var result load.WriteReport
	if expected != nil {
		result.Found = *expected
		if expected.Exists {
			header.Set("If-Match", expected.Version)
		} else {
			header.Set("If-None-Match", "*")
		}
	}
	// The transport may still read the body after the call has returned.
	_, err := c.sendRequest(ctx, http.MethodPut, key, header, bytes.Clone(value))
	if errors.Is(err, load.ErrConflict) {
		// The response does not name the version that caused the conflict. No version returns, so a later one must conflict too.
		var readErr error
		if result.Found, _, readErr = c.GetState(ctx, key); readErr != nil {
			return result, errors.Join(load.ErrUnavailable, readErr)
		}
	}
	return result, err
}

package distribution

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// MapPath is where a repair agent runs NewMapHandler. An agent normally learns a new map from the servers. This path serves the
	// cases in which it cannot, because their addresses have changed, and in which they have lost the map that the agent still has.
	MapPath = "/v1/map"
	// ConfirmationPath is where a repair agent calls WriteConfirmation.
	ConfirmationPath = "/v1/confirmation"

	maxAgentResponseBytes = 64 << 20
)

// agentConfirmation is the response at ConfirmationPath.
type agentConfirmation struct {
	SignedMap []byte `json:"signed_map,omitempty"` // if its epoch is above the request's
	// Validity is how much longer the agent's map is trusted, or 0. It counts from the request, so no wall clock matters.
	Validity time.Duration `json:"validity_ns"`
}

// NewMapHandler installs the signed map in a request if it is newer, and responds with the current one.
func NewMapHandler(store *cluster.Store) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		signed, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, cluster.MaxMapBytes))
		if err == nil {
			_, err = store.InstallMap(signed)
		}
		if err != nil && !errors.Is(err, cluster.ErrNotPersisted) {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		_, _ = writer.Write(store.Map().Signed()) // The caller sees a truncated body.
	}
}

// WriteConfirmation passes the store's map and the remaining validity of its confirmation on to a client.
// The caller has read validity first, so it never vouches for a map older than the one that was confirmed.
func WriteConfirmation(writer http.ResponseWriter, request *http.Request, store *cluster.Store, validity time.Duration) {
	response := agentConfirmation{Validity: max(0, validity)}
	if epoch, _ := strconv.ParseUint(request.FormValue("epoch"), 10, 64); store.Map().Epoch > epoch {
		response.SignedMap = store.Map().Signed()
	}
	_ = json.NewEncoder(writer).Encode(response) // The caller sees a truncated body.
}

// AgentClient calls repair agents, with a new connection for each request.
type AgentClient struct {
	Credentials *pki.Credentials
	Store       *cluster.Store
	Dialer      func(ctx context.Context, network, address string) (net.Conn, error) // may be nil
}

// ExchangeMap brings whichever of the store and agent is behind up to the other's map.
func (c AgentClient) ExchangeMap(ctx context.Context, agent cluster.Server) error {
	signed, err := c.SendRequest(ctx, agent, http.MethodPost, MapPath, c.Store.Map().Signed())
	if err == nil {
		_, err = c.Store.InstallMap(signed)
	}
	return err
}

// FetchConfirmation installs the agent's map in memory, and returns the remaining validity of its confirmation.
func (c AgentClient) FetchConfirmation(ctx context.Context, agent cluster.Server) (time.Duration, error) {
	body, err := c.SendRequest(ctx, agent, http.MethodGet, fmt.Sprint(ConfirmationPath, "?epoch=", c.Store.Map().Epoch), nil)
	if err != nil {
		return 0, err
	}
	var response agentConfirmation
	if err := json.Unmarshal(body, &response); err != nil {
		return 0, err
	}
	if _, err := InstallUpdatesInMemory(c.Store, &wire.ControlReply{SignedMap: response.SignedMap}); err != nil {
		return 0, err
	}
	return response.Validity, nil
}

// SendRequest sends one request to agent, and returns the body of a successful response.
func (c AgentClient) SendRequest(ctx context.Context, agent cluster.Server, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+agent.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig: c.Credentials.NewClientTLSConfig(agent.ID, pki.RoleRepair, c.Store.IsRevoked),
		DialContext:     c.Dialer, DisableKeepAlives: true,
	}
	defer transport.CloseIdleConnections() // It cancels a dial, which would outlive ctx.
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxAgentResponseBytes))
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNoContent {
		return nil, fmt.Errorf("%s has HTTP status %d, expected %d: %.200s", path, response.StatusCode, http.StatusOK, bytes.TrimSpace(body))
	}
	return body, err
}

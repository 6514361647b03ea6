package coordinator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// ConfirmationPath is where a repair agent runs ServeConfirmation.
	ConfirmationPath      = "/v1/confirmation"
	maxAgentResponseBytes = 64 << 20
)

// agentConfirmation is the response at ConfirmationPath.
type agentConfirmation struct {
	SignedMap []byte `json:"signed_map,omitempty"` // if its epoch is above the request's
	// Validity is how much longer the agent's map is trusted, or 0. It counts from the request, so no wall clock matters.
	Validity time.Duration `json:"validity_ns"`
}

// ServeConfirmation passes this host's map and the validity of its confirmation on to a client.
func (c *Coordinator) ServeConfirmation(writer http.ResponseWriter, request *http.Request) {
	// The validity is read first, so it never vouches for a map older than the one that was confirmed.
	response := agentConfirmation{Validity: max(0, time.Duration(c.confirmation.trustedUntil.Load())-clock.Now())}
	if epoch, _ := strconv.ParseUint(request.FormValue("epoch"), 10, 64); c.Map().Epoch > epoch {
		response.SignedMap = c.Map().Signed()
	}
	_ = json.NewEncoder(writer).Encode(response) // The caller sees a truncated body.
}

// fetchConfirmation installs the agent's map, and returns the validity of its confirmation.
func (c *Coordinator) fetchConfirmation(ctx context.Context, agent cluster.Server) (time.Duration, error) {
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	body, err := CallAgent(ctx, c.options, agent, http.MethodGet, fmt.Sprint(ConfirmationPath, "?epoch=", c.Map().Epoch), nil)
	if err != nil {
		return 0, err
	}
	var response agentConfirmation
	if err := json.Unmarshal(body, &response); err != nil {
		return 0, err
	}
	if _, err := c.options.Store.InstallUpdatesInMemory(&wire.Reply{Control: &wire.ControlReply{SignedMap: response.SignedMap}}); err != nil {
		return 0, err
	}
	return min(response.Validity, confirmationLifetime), nil
}

// CallAgent sends one request to a repair agent with the Credentials, Store and Dialer of options, and returns the body of a successful response.
func CallAgent(ctx context.Context, options Options, agent cluster.Server, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+agent.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig: options.Credentials.NewClientTLSConfig(agent.ID, pki.RoleRepair, options.Store.IsRevoked),
		DialContext:     options.Dialer, DisableKeepAlives: true,
	}
	defer transport.CloseIdleConnections() // It cancels a dial, which would outlive ctx.
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxAgentResponseBytes))
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s has HTTP status %d, expected %d: %.200s", path, response.StatusCode, http.StatusOK, bytes.TrimSpace(body))
	}
	return body, err
}

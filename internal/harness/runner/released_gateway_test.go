package runner

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
)

// releasedGateway is a listStore whose client is that of release 0.2.0.
type releasedGateway struct{ url, token string }

func startReleasedGateway(t *testing.T, cluster *devcluster.Cluster) releasedGateway {
	token, err := cluster.ReadGatewayToken()
	if err == nil {
		err = cluster.Gateway.StartCommand(*releasedBinary, "gateway", "--config", cluster.Gateway.ConfigPath)
	}
	if err == nil {
		err = cluster.Gateway.WaitUntilReady(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return releasedGateway{cluster.GatewayURL() + "/v1/records/", token}
}

func (g releasedGateway) Get(ctx context.Context, key string) (maskstore.Record, error) {
	return g.sendRequest(ctx, http.MethodGet, key, "", nil)
}

// PutIf requires the result of Get, whose version has no digest and so the text of that release.
func (g releasedGateway) PutIf(ctx context.Context, key string, expected maskstore.Version, value []byte) (maskstore.Version, error) {
	record, err := g.sendRequest(ctx, http.MethodPut, key, `"`+expected.String()+`"`, value)
	return record.Version, err
}

func (g releasedGateway) sendRequest(ctx context.Context, method, key, ifMatch string, body []byte) (record maskstore.Record, err error) {
	request, err := http.NewRequestWithContext(ctx, method, g.url+key, bytes.NewReader(body))
	if err != nil {
		return record, err
	}
	request.Header.Set("Authorization", "Bearer "+g.token)
	if ifMatch != "" {
		request.Header.Set("If-Match", ifMatch)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return record, err
	}
	defer response.Body.Close()
	if record.Value, err = io.ReadAll(response.Body); err != nil {
		return record, err
	}
	if response.StatusCode >= http.StatusBadRequest {
		return record, fmt.Errorf("%w: %s", convertStatus(response.StatusCode), record.Value)
	}
	v := &record.Version
	// The text of a blind write ends before the sequence, and has the origin in place of the digest.
	if count, _ := fmt.Sscanf(response.Header.Get("ETag"), `"%d-%d-%x-%d"`, &v.Counter, &v.UnixNano, &v.Origin, &v.Sequence); count == 3 {
		binary.BigEndian.PutUint64(v.Digest[:], v.Origin)
		v.Origin = 0
	}
	return record, nil
}

func convertStatus(status int) error {
	switch status {
	case http.StatusNotFound:
		return maskstore.ErrNotFound
	case http.StatusPreconditionFailed:
		return maskstore.ErrConflict
	case http.StatusServiceUnavailable:
		return maskstore.ErrUnavailable
	}
	return maskstore.ErrOutcomeUnknown
}

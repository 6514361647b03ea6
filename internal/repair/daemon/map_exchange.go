package daemon

import (
	"context"
	"errors"
	"io"
	"net/http"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
)

// An agent normally learns a new map from the servers. This path serves the cases in which it cannot,
// because their addresses have changed, and in which they have lost the map that the agent still has.
const mapPath = "/v1/map"

// newMapHandler installs the signed map in a request if it is newer, and responds with the current one.
func newMapHandler(store *cluster.Store) http.HandlerFunc {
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

// ExchangeMap brings whichever of store and the repair agent is behind up to the other's map.
func ExchangeMap(ctx context.Context, credentials *pki.Credentials, store *cluster.Store, agent cluster.Server) error {
	signed, err := coordinator.CallAgent(ctx, coordinator.Options{Credentials: credentials, Store: store}, agent, http.MethodPost, mapPath, store.Map().Signed())
	if err == nil {
		_, err = store.InstallMap(signed)
	}
	return err
}

package client

import (
	"bytes"
	"encoding/gob"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pickett.example/maskstore/internal/atomicfile"
	"pickett.example/maskstore/internal/clock"
)

const (
	// stateFilePurpose holds the file's version. A file of another version does not open.
	stateFilePurpose = "maskstore cookies 1"
	// minEstimateTime is how long a client must have run for its round-trip times alone to be worth saving.
	minEstimateTime = 10 * time.Second
)

// savedRoute is an element of the gob-encoded list in the state file. That file is sealed with a key that derives
// from the client's private key, because whoever could read or write it could forge the replies of every server.
type savedRoute struct {
	Server      serverKey
	Grant       *grant
	ClockOffset time.Duration // the server's wall clock minus the client's
	RoundTrip   time.Duration
	IsUsable    bool
}

// readSavedRoutes returns the valid routes in the state file. The file is a cache, so one that is unreadable counts as empty.
func (c *Client) readSavedRoutes() []savedRoute {
	data, err := os.ReadFile(c.options.StateFile)
	if err == nil {
		data, err = c.options.Credentials.NewFileCipher(stateFilePurpose).Open(nil, nil, data, nil)
	}
	var routes []savedRoute
	if err != nil || gob.NewDecoder(bytes.NewReader(data)).Decode(&routes) != nil {
		return nil
	}
	return slices.DeleteFunc(routes, func(saved savedRoute) bool { return saved.Grant == nil || !c.isGrantValid(saved.Grant) })
}

func (c *Client) loadState() {
	wallOffset := getWallTime() - clock.GetUptime()
	for _, saved := range c.readSavedRoutes() {
		r := &route{client: c, server: saved.Server, grant: saved.Grant, clockOffset: saved.ClockOffset + wallOffset, isOffsetLoaded: true}
		r.roundTrip.addSample(saved.RoundTrip)
		r.isUsable.Store(saved.IsUsable)
		c.routes[saved.Server] = r
	}
}

// SaveState replaces the state file if it is out of date. It keeps the cookies that other processes have saved
// for further servers. Of two processes that save at once, one's new cookies are lost, which costs handshakes.
func (c *Client) SaveState() error {
	c.mutex.Lock()
	isDue := c.isDirty && c.socket != nil && c.options.StateFile != ""
	c.mutex.Unlock()
	if !isDue {
		return nil
	}
	routes, wallOffset := c.readSavedRoutes(), getWallTime()-clock.GetUptime()
	c.mutex.Lock()
	c.isDirty = false
	routes = slices.DeleteFunc(routes, func(saved savedRoute) bool {
		r := c.routes[saved.Server]
		return r != nil && r.grant != nil
	})
	for _, r := range c.routes {
		if r.grant != nil && c.isGrantValid(r.grant) {
			routes = append(routes, savedRoute{r.server, r.grant, r.clockOffset - wallOffset, r.roundTrip.mean, r.isUsable.Load()})
		}
	}
	c.mutex.Unlock()

	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(routes); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(c.options.StateFile), 0o700); err != nil {
		return err
	}
	sealed := c.options.Credentials.NewFileCipher(stateFilePurpose).Seal(nil, nil, encoded.Bytes(), nil)
	return atomicfile.Write(c.options.StateFile, sealed, 0o600)
}

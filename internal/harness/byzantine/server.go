package byzantine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/server"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/util/clock"
)

// pollInterval is the time between two reads of the behavior file, and between two bytes of a slow reply.
const pollInterval = 20 * time.Millisecond

// ServerOptions are the arguments of RunServer.
type ServerOptions struct {
	Config config.Server
	Liar   *Liar
	// BehaviorFile, if set, is polled for the name of the Liar's behavior. See WriteBehaviorFile.
	BehaviorFile string
	Logger       *slog.Logger
}

// WriteBehaviorFile switches the server that polls path to behavior.
func WriteBehaviorFile(path string, behavior Behavior) error {
	temporaryPath := path + "." + rand.Text()
	if err := os.WriteFile(temporaryPath, []byte(behavior+"\n"), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// RunServer runs the production server behind options.Liar until ctx ends.
//
// When a behavior that discards writes or breaks connections ends, the server restarts, so
// that it catches up before it votes as a correct server again.
func RunServer(ctx context.Context, options ServerOptions) error {
	for {
		if err := applyBehaviorFile(options); err != nil {
			return err
		}
		if isRestart, err := runUntilRestart(ctx, options); err != nil || !isRestart {
			return err
		}
	}
}

func runUntilRestart(ctx context.Context, options ServerOptions) (isRestart bool, err error) {
	serverContext, stopServer := context.WithCancel(ctx)
	defer stopServer()
	slow := &slowWriter{frames: map[transportserver.Responder][]byte{}}
	stopped := make(chan error, 1)
	behavior := options.Liar.Behavior()
	floodsKeyUpdates := behavior == FloodKeyUpdates
	go func() {
		if floodsKeyUpdates {
			stopped <- serveKeyUpdates(serverContext, options.Config)
			return
		}
		stopped <- server.Run(serverContext, options.Config, server.Options{
			Logger:      options.Logger,
			OwnsProcess: true,
			WrapHandler: func(next transportserver.Handler) transportserver.Handler {
				return wrapHandler(options.Liar, slow, next)
			},
		})
	}()

	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-stopped:
			return false, err
		case <-ticker.C:
		}
		slow.writeNextBytes()
		err := applyBehaviorFile(options)
		previous := behavior
		if behavior = options.Liar.Behavior(); err != nil || (behavior != previous && (previous.needsRestart() || behavior == FloodKeyUpdates)) {
			stopServer()
			return ctx.Err() == nil, errors.Join(err, <-stopped)
		}
	}
}

func applyBehaviorFile(options ServerOptions) error {
	if options.BehaviorFile == "" {
		return nil
	}
	content, err := os.ReadFile(options.BehaviorFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	name := strings.TrimSpace(string(content))
	if name == "" { // absent, or truncated by a shell that is about to write it
		return nil
	}
	behavior, err := ParseBehavior(name)
	if err != nil {
		return fmt.Errorf("%s: %w", options.BehaviorFile, err)
	}
	options.Liar.SetBehavior(behavior)
	return nil
}

func wrapHandler(liar *Liar, slow *slowWriter, next transportserver.Handler) transportserver.Handler {
	return func(client transportserver.Responder, request *wire.Request) {
		if liar.selectBehavior(client.Identity().Role) == Honest {
			next(client, request)
			return
		}
		liar.Handle(Call{
			Now:        clock.Now(),
			Caller:     client.Identity(),
			Request:    request,
			Connection: connection{Responder: client, slow: slow},
			Replica: func(role pki.Role, request *wire.Request, respond func(*wire.Reply)) {
				next(&interceptor{Responder: client, role: role, respond: respond}, request)
			},
			Schedule: func(delay time.Duration, send func()) {
				time.AfterFunc(delay, func() { send(); client.Flush() })
			},
		})
	}
}

type connection struct {
	transportserver.Responder
	slow *slowWriter
}

func (c connection) WriteSlowly(frame []byte) { c.slow.addFrame(c.Responder, frame) }

// interceptor presents a caller to the correct server under another role, and receives the reply.
type interceptor struct {
	transportserver.Responder
	role    pki.Role
	respond func(*wire.Reply)
}

func (i *interceptor) Identity() pki.Identity {
	identity := i.Responder.Identity()
	identity.Role = i.role
	// A liar claims to be active, so no agent activates it. Without this proof it would refuse requests instead of lying.
	identity.HoldsAuthorityKey = true
	return identity
}

func (i *interceptor) Respond(reply *wire.Reply) { i.respond(reply) }

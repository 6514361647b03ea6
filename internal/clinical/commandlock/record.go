// Package commandlock keeps bulk commands from writing at the same time, through one record of the cluster.
// docs/export-and-restore.md describes it, and journal/command-lock.md has the reasons.
package commandlock

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// Key is that of the record. No backup has it.
const Key = records.ReservedKeyPrefix + "command"

const recordFormat = 1

// ErrDamaged means that the record does not decrypt, or has no format that this release reads.
var ErrDamaged = fmt.Errorf(`record %q is damaged or from a later release, so a command may be unfinished; `+
	`the administrator replaces it with "maskstore abandon"`, Key)

// Kind is a class of commands, of which each may continue the work of another.
type Kind string

// The values of Kind.
const (
	KindRestore Kind = "restore"
	KindErase   Kind = "erase"
	KindRevert  Kind = "revert"
	// KindBindings is an undo, an unbind or a confirmation of one source.
	KindBindings Kind = "bindings"
)

// blocksImports reports whether a command of kind k may write the lists of any source.
func (k Kind) blocksImports() bool { return k != KindBindings }

// Command describes what a process is about to do.
type Command struct {
	Kind   Kind   `json:"kind"`
	Source string `json:"source,omitempty"` // only with KindBindings
	Backup string `json:"backup,omitempty"` // identifies the backup of a KindRestore
}

// Holder is the command that has acquired the record, and has not finished.
type Holder struct {
	Command
	ID string `json:"id"` // random, for each process
	// FirstID is the ID of the first of the consecutive holders with this Command. The parts of a restore compare it.
	FirstID        string    `json:"first_id"`
	Host           string    `json:"host"` // the ID in its certificate
	StartedAt      time.Time `json:"started_at"`
	RecoveredEpoch uint64    `json:"recovered_epoch"` // of the map at StartedAt
}

// String names the command for an operator. It quotes what any client may have written.
func (h Holder) String() string {
	name := fmt.Sprintf("the command %.32q", h.Kind)
	if h.Kind == KindBindings {
		name = fmt.Sprintf("an undo, unbind or confirmation of source %.64q", h.Source)
	}
	return fmt.Sprintf("%s, which %.64q started at %s,", name, h.Host, h.StartedAt.UTC().Format(time.RFC3339))
}

// Remedy says how a Holder ends.
const Remedy = `wait until it ends; if it has stopped, run it again, or have the administrator run "maskstore abandon"`

// State is the value of the record. The zero State is that of an absent record.
type State struct {
	Format int     `json:"format"`
	Holder *Holder `json:"holder,omitempty"`
	// LastBlockerID is the ID of the last holder that has blocked imports, so that they notice one which has finished.
	LastBlockerID string `json:"last_blocker_id,omitempty"`
}

// BlocksImports reports whether a restore, an erasure or a revert is unfinished.
func (s State) BlocksImports() bool { return s.Holder != nil && s.Holder.Kind.blocksImports() }

// HasBlockedImportsSince reports whether a restore, an erasure or a revert was unfinished at any time from earlier to s.
func (s State) HasBlockedImportsSince(earlier State) bool {
	return earlier.BlocksImports() || s.BlocksImports() || s.LastBlockerID != earlier.LastBlockerID
}

func (s State) isHeldBy(id string) bool { return s.Holder != nil && s.Holder.ID == id }

func (s State) encode(writer string) envelope.Plaintext {
	s.Format = recordFormat
	value, _ := json.Marshal(s) // Its only time comes from a clock or from JSON.
	return envelope.Plaintext{Key: Key, Writer: writer, Value: value}
}

// decodeState takes the results of a read of the record.
func decodeState(record records.Record, readErr error) (state State, err error) {
	switch {
	case errors.Is(readErr, records.ErrUndecryptable):
		// The caller of a guard would take a wrapped readErr for that of its own record.
		return State{}, fmt.Errorf("%w, unless this host's secrets file is outdated: %s", ErrDamaged, readErr.Error())
	case readErr != nil:
		return State{}, fmt.Errorf("record %q: %w", Key, readErr)
	case record.Exists() && (json.Unmarshal(record.Value, &state) != nil || state.Format != recordFormat):
		return State{}, ErrDamaged
	}
	return state, nil
}

// Reader has the method of *records.Store that ReadState uses.
type Reader interface {
	Read(ctx context.Context, key string) (records.Record, error)
}

// ReadState reads the record by vote.
func ReadState(ctx context.Context, reader Reader) (State, error) {
	return decodeState(reader.Read(ctx, Key))
}

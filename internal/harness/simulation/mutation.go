package simulation

import (
	"strings"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/storage"
)

// Mutation is a deliberate flaw that some seed must expose, or else the simulation is too weak.
// These alter what the production code is given. Package mutation has those that alter its source.
type Mutation string

// The empty Mutation changes nothing.
const (
	LowerVouch            Mutation = "vouch"
	LowerExclusion        Mutation = "exclusion"
	LowerWriteQuorum      Mutation = "write-quorum"
	LowerWriteBackQuorum  Mutation = "write-back-quorum"
	LowerCatchUpExclusion Mutation = "catch-up-read-sources"
	SkipWriteBack         Mutation = "skip-write-back"
	SkipCatchUpWriteBack  Mutation = "skip-catch-up-write-back"
	SkipSync              Mutation = "skip-fsync"
	SkipCatchUp           Mutation = "skip-catch-up"
	LowerPrepareExclusion Mutation = "prepare-exclusion"
	LowerPrepareVouch     Mutation = "prepare-vouch"
)

// Mutations lists every Mutation.
var Mutations = []Mutation{
	LowerVouch, LowerExclusion, LowerWriteQuorum, LowerWriteBackQuorum,
	LowerCatchUpExclusion, SkipWriteBack, SkipCatchUpWriteBack, SkipSync, SkipCatchUp,
	LowerPrepareExclusion, LowerPrepareVouch,
}

func (m Mutation) alterThresholds(t quorum.Thresholds, kind operationKind) quorum.Thresholds {
	switch {
	case m == LowerVouch && kind == kindRead, m == LowerPrepareVouch && kind == kindPrepare:
		t.Vouch--
	case m == LowerExclusion && kind == kindRead, m == LowerCatchUpExclusion && kind == kindCatchUpRead,
		m == LowerPrepareExclusion && kind == kindPrepare:
		t.Exclusion--
	case m == LowerWriteQuorum && kind == kindWrite, m == LowerWriteBackQuorum && kind == kindRead:
		t.WriteQuorum--
	case m == SkipWriteBack && kind == kindRead, m == SkipCatchUpWriteBack && kind == kindCatchUpRead:
		t.WriteQuorum = t.Vouch // a vouched version counts as stable
	}
	return t
}

func (m Mutation) alterDisk(disk storage.FS) storage.FS {
	if m == SkipSync {
		return unsyncedFS{disk}
	}
	return disk
}

// unsyncedFS ignores the fsync of the files that existed when the server started, which include its log.
type unsyncedFS struct{ storage.FS }

func (f unsyncedFS) Open(name string) (storage.File, error) {
	file, err := f.FS.Open(name)
	if strings.HasSuffix(name, ".index") {
		// An index record that survived its batch would reveal the loss, and turn a wrong answer into an outage.
		file = unwrittenFile{file}
	}
	return unsyncedFile{file}, err
}

type unwrittenFile struct{ storage.File }

func (unwrittenFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

type unsyncedFile struct{ storage.File }

func (unsyncedFile) Sync() error { return nil }

// Package memfs is a deterministic in-memory storage.FS for tests and simulation.
// It loses unsynced data in a crash, and it injects errors and corruption.
package memfs

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/storage"
)

// Operation names a method of storage.FS or storage.File.
type Operation string

// The operations that a Fault sees.
const (
	OperationOpen          Operation = "open"
	OperationCreate        Operation = "create"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
)

// Fault is called before every operation, with no lock held. If it returns an error, the operation
// fails with it. A failed write still writes its first half. A failed sync marks the
// unsynced data as clean without writing it, as Linux does, so no later sync writes it.
type Fault func(operation Operation, name string) error

// FS is safe for concurrent use.
type FS struct {
	mutex         sync.Mutex
	files         map[string]*inode
	durableFiles  map[string]*inode
	changes       []directoryChange // since the last SyncDirectory
	fault         Fault
	generation    int // a crash increments it, which invalidates the open files and the lock
	isLocked      bool
	capacityBytes int64 // zero: unlimited
}

// directoryChange atomically removes oldName and links newName to file. Either name may be empty.
type directoryChange struct {
	oldName, newName string
	file             *inode
}

func (c directoryChange) applyTo(files map[string]*inode) {
	delete(files, c.oldName)
	if c.newName != "" {
		files[c.newName] = c.file
	}
}

// New returns an empty directory.
func New() *FS { return &FS{files: map[string]*inode{}, durableFiles: map[string]*inode{}} }

// SetFault replaces the fault function. It may be nil.
func (f *FS) SetFault(fault Fault) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.fault = fault
}

// beginOperation consults the fault function, and returns with f.mutex locked.
func (f *FS) beginOperation(operation Operation, name string) error {
	f.mutex.Lock()
	fault := f.fault
	if fault == nil {
		return nil
	}
	f.mutex.Unlock()
	err := fault(operation, name)
	f.mutex.Lock()
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

type lock struct {
	owner      *FS
	generation int
}

func (l lock) Close() error {
	l.owner.mutex.Lock()
	defer l.owner.mutex.Unlock()
	l.owner.isLocked = l.owner.isLocked && l.generation != l.owner.generation
	return nil
}

// Lock implements storage.FS.
func (f *FS) Lock() (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isLocked {
		return nil, errors.New("the directory is locked")
	}
	f.isLocked = true
	return lock{f, f.generation}, nil
}

// beginFileOperation is beginOperation for a file that must exist.
func (f *FS) beginFileOperation(operation Operation, name string) (*inode, error) {
	err := f.beginOperation(operation, name)
	if err == nil && f.files[name] == nil {
		err = &fs.PathError{Op: string(operation), Path: name, Err: fs.ErrNotExist}
	}
	return f.files[name], err
}

// Open implements storage.FS.
func (f *FS) Open(name string) (storage.File, error) {
	file, err := f.beginFileOperation(OperationOpen, name)
	defer f.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return &handle{owner: f, inode: file, name: name, generation: f.generation}, nil
}

// Create implements storage.FS.
func (f *FS) Create(name string) (storage.File, error) {
	err := f.beginOperation(OperationCreate, name)
	defer f.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	if f.files[name] == nil {
		f.changeDirectory(directoryChange{newName: name, file: &inode{}})
	}
	f.files[name].truncateData(0)
	return &handle{owner: f, inode: f.files[name], name: name, generation: f.generation}, nil
}

func (f *FS) changeDirectory(change directoryChange) {
	change.applyTo(f.files)
	f.changes = append(f.changes, change)
}

// Rename implements storage.FS.
func (f *FS) Rename(oldName, newName string) error {
	file, err := f.beginFileOperation(OperationRename, oldName)
	defer f.mutex.Unlock()
	if err == nil {
		f.changeDirectory(directoryChange{oldName, newName, file})
	}
	return err
}

// Remove implements storage.FS.
func (f *FS) Remove(name string) error {
	_, err := f.beginFileOperation(OperationRemove, name)
	defer f.mutex.Unlock()
	if err == nil {
		f.changeDirectory(directoryChange{oldName: name})
	}
	return err
}

// List implements storage.FS.
func (f *FS) List() ([]string, error) {
	err := f.beginOperation(OperationList, "")
	defer f.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return slices.Sorted(maps.Keys(f.files)), nil
}

// SyncDirectory implements storage.FS.
func (f *FS) SyncDirectory() error {
	err := f.beginOperation(OperationSyncDirectory, "")
	defer f.mutex.Unlock()
	if err == nil {
		for _, change := range f.changes {
			change.applyTo(f.durableFiles)
		}
		f.changes = f.changes[:0]
	}
	return err
}

// Kill simulates the end of the process: open files and the lock become invalid, and unsynced data stays in the cache.
func (f *FS) Kill() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.generation++
	f.isLocked = false
}

// Crash simulates a power loss: Kill, and only a random part of the unsynced
// writes and directory changes survives. If random is nil, none does.
func (f *FS) Crash(random *rand.Rand) {
	f.Kill()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, change := range f.changes {
		if random != nil && random.IntN(2) == 0 {
			change.applyTo(f.durableFiles)
		}
	}
	f.files, f.changes = maps.Clone(f.durableFiles), nil
	for _, name := range slices.Sorted(maps.Keys(f.files)) {
		f.files[name].loseUnsyncedData(random)
	}
}

// EvictCache drops the data that a failed sync left only in the cache.
func (f *FS) EvictCache() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, file := range f.files {
		file.evictCleanData()
	}
}

// Clone returns an independent copy, with the same unsynced state but no lock, open file or fault.
func (f *FS) Clone() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	copies := map[*inode]*inode{nil: nil}
	getCopy := func(file *inode) *inode {
		if _, found := copies[file]; !found {
			copied := *file
			copied.data, copied.durable = slices.Clone(file.data), slices.Clone(file.durable)
			copies[file] = &copied
		}
		return copies[file]
	}
	clone := New()
	for name, file := range f.files {
		clone.files[name] = getCopy(file)
	}
	for name, file := range f.durableFiles {
		clone.durableFiles[name] = getCopy(file)
	}
	for _, change := range f.changes {
		clone.changes = append(clone.changes, directoryChange{change.oldName, change.newName, getCopy(change.file)})
	}
	return clone
}

// GetContents returns a copy of a file's bytes, or nil if there is no such file.
func (f *FS) GetContents(name string) []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if file := f.files[name]; file != nil {
		return slices.Clone(file.data)
	}
	return nil
}

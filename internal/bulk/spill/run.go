package spill

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"filippo.io/age"
)

// run is a temporary file of sorted entries. Its key exists only in this process's
// memory, so the file is unreadable once the process ends.
type run struct {
	file       *os.File
	key        *age.X25519Identity
	isUnlinked bool
}

func writeRun(directory string, source entrySource) (*run, error) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "maskstore-spill-*")
	if err != nil {
		return nil, fmt.Errorf("create a temporary file: %w", err)
	}
	// Unlinking the open file frees it even after SIGKILL. Windows refuses that.
	r := &run{file: file, key: key, isUnlinked: os.Remove(file.Name()) == nil}
	if err := r.writeEntries(source); err != nil {
		return nil, errors.Join(fmt.Errorf("write a temporary file: %w", err), removeRuns([]*run{r}))
	}
	return r, nil
}

func (r *run) writeEntries(source entrySource) error {
	plaintext, err := age.Encrypt(r.file, r.key.Recipient())
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(plaintext)
	for {
		entry, err := source()
		if errors.Is(err, io.EOF) {
			return plaintext.Close()
		}
		if err != nil {
			return err
		}
		if err := encoder.Encode(&entry); err != nil {
			return err
		}
	}
}

func (r *run) openSource() (entrySource, error) {
	plaintext, err := age.Decrypt(io.NewSectionReader(r.file, 0, math.MaxInt64), r.key)
	if err != nil {
		return nil, r.newReadError(err)
	}
	decoder := gob.NewDecoder(plaintext)
	return func() (Entry, error) {
		var entry Entry
		err := decoder.Decode(&entry)
		if err != nil && !errors.Is(err, io.EOF) {
			err = r.newReadError(err)
		}
		return entry, err
	}, nil
}

// newReadError does not wrap cause, so that a damaged run is never taken for io.EOF.
func (r *run) newReadError(cause error) error {
	return fmt.Errorf("read temporary file %s: %s", r.file.Name(), cause.Error())
}

func removeRuns(runs []*run) error {
	var err error
	for _, r := range runs {
		err = errors.Join(err, r.file.Close())
		if !r.isUnlinked {
			err = errors.Join(err, os.Remove(r.file.Name()))
		}
	}
	return err
}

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

// blockBytes is the size at which a block of entries is encoded.
const blockBytes = 64 << 10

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
	var block []Entry
	for size := 0; ; {
		entry, err := source()
		if errors.Is(err, io.EOF) {
			return errors.Join(encoder.Encode(block), plaintext.Close())
		}
		if err != nil {
			return err
		}
		block = append(block, entry)
		if size += entry.getSize(); size >= blockBytes {
			if err := encoder.Encode(block); err != nil {
				return err
			}
			block, size = block[:0], 0
		}
	}
}

// openSource decrypts one block ahead on another goroutine, so that a merge uses several cores.
func (r *run) openSource() (entrySource, error) {
	plaintext, err := age.Decrypt(io.NewSectionReader(r.file, 0, math.MaxInt64), r.key)
	if err != nil {
		return nil, r.newReadError(err)
	}
	decoder := gob.NewDecoder(plaintext)
	var block, nextBlock []Entry
	decoded := make(chan error, 1) // a receive passes nextBlock to the source
	decodeBlock := func() { decoded <- decoder.Decode(&nextBlock) }
	go decodeBlock()
	return func() (Entry, error) {
		for len(block) == 0 {
			if err := <-decoded; errors.Is(err, io.EOF) {
				return Entry{}, io.EOF
			} else if err != nil {
				return Entry{}, r.newReadError(err)
			}
			block, nextBlock = nextBlock, nil
			go decodeBlock()
		}
		entry := block[0]
		block = block[1:]
		return entry, nil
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

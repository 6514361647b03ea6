package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// A server deletes the records outside its groups only when it installs a map, and no deletion or erasure reaches them.
// So the administrator's state directory names the last epoch in which a change has copied records ahead.
const copyEpochFileName = "copy-ahead-epoch"

// ErrUnfinishedChange means that servers may have records outside their groups.
var ErrUnfinishedChange = errors.New(
	`a membership change is unfinished, so servers may keep erased values; run "maskstore cluster apply" with the new or the old inventory`)

func (c *change) saveCopyEpoch() error {
	if c.StateDirectory == "" {
		return nil
	}
	return atomicfile.Write(filepath.Join(c.StateDirectory, copyEpochFileName), strconv.AppendUint(nil, c.current.Epoch, 10), 0o600)
}

// CheckFinished returns ErrUnfinishedChange if clusterMap needs a closing epoch.
func CheckFinished(stateDirectory string, clusterMap *cluster.Map) error {
	if len(clusterMap.PreviousServers) > 0 {
		return ErrUnfinishedChange
	}
	if stateDirectory == "" {
		return nil
	}
	path := filepath.Join(stateDirectory, copyEpochFileName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	epoch, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if epoch == clusterMap.Epoch {
		return ErrUnfinishedChange
	}
	return nil
}

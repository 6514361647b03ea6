package recovery

import "pickett.example/maskstore/internal/records/envelope"

// Record is a RecoveredRecord with its key, and without its value.
type Record struct {
	RecordID    string   `json:"record_id"`
	Key         string   `json:"key,omitempty"` // empty if no version that b+1 servers hold reveals it
	Verdict     Verdict  `json:"verdict"`
	Version     string   `json:"version,omitempty"`
	HolderIDs   []string `json:"holders,omitempty"`
	DisputerIDs []string `json:"higher_version_on,omitempty"`
	WitnessIDs  []string `json:"lost_write_reported_by,omitempty"`
}

// DescribeRecord decrypts the key of found.
func DescribeRecord(keyring *envelope.Keyring, found RecoveredRecord) Record {
	plaintext, _ := openValue(keyring, found.Record, found.Version.ETag(), found.Value) // The ID alone then names the record.
	return Record{
		RecordID: found.Record.String(), Key: plaintext.Key, Verdict: found.Verdict,
		Version: formatVersion(found.Version), HolderIDs: found.HolderIDs, DisputerIDs: found.DisputerIDs, WitnessIDs: found.WitnessIDs,
	}
}

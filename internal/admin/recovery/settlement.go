// Package recovery has the administrator's Settle and Recover, which decide what too few sources are left to decide.
// Only Settle and DescribeRecord use the secrets, to present values and to encrypt the administrator's choice.
package recovery

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/repair/remote"
)

// candidateIDBytes of a value's digest identify a candidate. The text of a version cannot,
// because a forger can give another value the same text.
const candidateIDBytes = 16

var (
	errNoChoice = errors.New("run the command again with --choose CANDIDATE or --delete")
	errChanged  = errors.New("a client may have written it while the command ran; check the candidates, and choose again")
	errOtherKey = errors.New("the value names another record's key")
	errNoKey    = errors.New("the value is a deletion without a key")
)

// Choice is what the administrator wants stored. The zero Choice only shows the candidates.
type Choice struct {
	CandidateIDs []string // at most one for each record
	IsDeletion   bool
	Writer       string // the administrator's ID
	// DiscardsUnreadable permits a choice despite repair.Dispute.UnreadableIDs.
	DiscardsUnreadable bool
	// SaveBallot, if set, receives the unstable candidates before a choice is stored in a suspended partition.
	SaveBallot func(wire.RecordID, wire.Version) error
}

func (c Choice) saveBallots(dispute Dispute) error {
	for _, candidate := range dispute.Candidates {
		if c.SaveBallot != nil && !candidate.isStable {
			if err := c.SaveBallot(dispute.Record, candidate.Version); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolveFor returns the choice that applies to dispute.
func (c Choice) resolveFor(dispute Dispute) Choice {
	if dispute.KeepsValue {
		c.CandidateIDs, c.IsDeletion = []string{getCandidateID(dispute.Current)}, dispute.Current.ETag().IsZero()
	}
	return c
}

func (c Choice) checkReadErrors(dispute Dispute) error {
	if len(dispute.UnreadableIDs) > 0 && !c.DiscardsUnreadable {
		return fmt.Errorf("%w on %s", ErrReadErrors, strings.Join(dispute.UnreadableIDs, ", "))
	}
	return nil
}

func (c Choice) namesVouched(candidate Candidate) bool {
	return candidate.IsVouched && slices.Contains(c.CandidateIDs, candidate.ID)
}

// Settlement is the outcome for one record.
type Settlement struct {
	RecordID string `json:"record_id"`
	Key      string `json:"key,omitempty"` // empty if no candidate reveals it
	// IsDecided means that the record is in service. Version is then empty if it does not exist.
	IsDecided bool   `json:"decided"`
	Version   string `json:"version,omitempty"`
	// IsSuspended means that the record's partition awaits a restore, so that an empty Version proves no absence.
	IsSuspended bool `json:"suspended,omitempty"`
	// IsForged has the meaning that it has in Dispute.
	IsForged      bool        `json:"forged,omitempty"`
	Candidates    []Candidate `json:"candidates,omitempty"`
	SilentIDs     []string    `json:"silent_servers,omitempty"`
	UnreadableIDs []string    `json:"unreadable_servers,omitempty"`
}

// Candidate is a decrypted repair.Candidate. Its writer and time are claims unless IsVouched.
type Candidate struct {
	ID           string   `json:"id"`
	Version      string   `json:"version"`
	IsVouched    bool     `json:"vouched"`
	HolderIDs    []string `json:"holders"`
	CommitterIDs []string `json:"committed_on"`
	// Problem says why the candidate cannot be chosen.
	Problem    string `json:"problem,omitempty"`
	Writer     string `json:"writer,omitempty"`
	IsDeleted  bool   `json:"deleted,omitempty"`
	ValueBytes int    `json:"value_bytes"`
	Value      []byte `json:"value,omitempty"`

	plaintext     envelope.Plaintext
	version       wire.Version
	isFirstFormat bool
	source        wire.Version // see provenance.GetSourceVersion
}

// newPlaintext returns what settle writes with version if it chooses c.
func (c Candidate) newPlaintext(version wire.Version, writer string, isSuspended bool) envelope.Plaintext {
	plaintext := provenance.Rebind(c.plaintext, c.version, c.isFirstFormat, c.plaintext.Value, version)
	if plaintext.Writer = writer; isSuspended {
		plaintext.Provenance = provenance.AppendSourceVersion(plaintext.Provenance, version, c.source)
	}
	return plaintext
}

// Settle runs repair.Settle for ids and keys.
// It returns the outcome of every record that it could examine, even with an error.
func Settle(
	env remote.Environment, publish Publisher, keyring *envelope.Keyring, ids []wire.RecordID, keys []string, choice Choice,
) ([]*Settlement, error) {
	settlements := []*Settlement{}
	byRecord := map[wire.RecordID]*Settlement{}
	getSettlement := func(record wire.RecordID) *Settlement {
		if byRecord[record] == nil {
			byRecord[record] = &Settlement{RecordID: record.String()}
			settlements = append(settlements, byRecord[record])
		}
		return byRecord[record]
	}
	var keyedIDs []wire.RecordID
	for _, key := range keys {
		id := keyring.GetRecordID(key)
		keyedIDs, getSettlement(id).Key = append(keyedIDs, id), key
	}
	err := SettleIDs(env, ids, SettleOptions{
		Publish:     publish,
		KeyedIDs:    keyedIDs,
		GetWallTime: time.Now,
		NamesRecord: func(id wire.RecordID, version wire.Version, stored []byte) (bool, error) {
			return checkKey(keyring, id, version, stored)
		},
		Choose: func(dispute Dispute, version wire.Version) ([]byte, error) {
			settlement := getSettlement(dispute.Record)
			settlement.setDispute(keyring, dispute)
			if err := choice.checkReadErrors(dispute); err != nil {
				return nil, err
			}
			chosen, err := settlement.applyChoice(choice.resolveFor(dispute))
			if dispute.HasChanged && !slices.ContainsFunc(settlement.Candidates, choice.namesVouched) {
				return nil, errChanged
			}
			if err != nil || version.IsZero() {
				return nil, err
			}
			clusterMap := env.Store().Map()
			isSuspended := clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(dispute.Record))
			if isSuspended {
				if err := choice.saveBallots(dispute); err != nil {
					return nil, err
				}
			}
			plaintext := chosen.newPlaintext(version, choice.Writer, isSuspended)
			_, stored, err := keyring.SealVersion(clusterMap.ValueKeyID, dispute.Record, version, plaintext)
			return stored, err
		},
		ReportVersion: func(record wire.RecordID, version wire.Version) {
			settlement := getSettlement(record)
			settlement.IsDecided, settlement.Version = true, formatVersion(version)
			clusterMap := env.Store().Map()
			settlement.IsSuspended = clusterMap.Recovery.IsPartitionSuspended(clusterMap.GetPartition(record))
		},
	})
	slices.SortFunc(settlements, func(a, b *Settlement) int { return cmp.Compare(a.RecordID, b.RecordID) })
	return settlements, err
}

func getCandidateID(version wire.Version) string {
	return hex.EncodeToString(version.Digest[:candidateIDBytes])
}

func formatVersion(version wire.Version) string {
	if version.ETag().IsZero() {
		return ""
	}
	return version.String()
}

func (s *Settlement) setDispute(keyring *envelope.Keyring, dispute Dispute) {
	s.IsForged = dispute.IsForged && len(dispute.UnreadableIDs) == 0
	s.SilentIDs, s.UnreadableIDs, s.Candidates = dispute.SilentIDs, dispute.UnreadableIDs, []Candidate{}
	for _, found := range dispute.Candidates {
		candidate := Candidate{
			ID: getCandidateID(found.Version), Version: found.Version.String(),
			IsVouched: found.IsVouched, HolderIDs: found.HolderIDs, CommitterIDs: found.CommitterIDs,
		}
		found.Version = found.Version.ETag()
		if plaintext, err := openValue(keyring, dispute.Record, found.Version, found.Value); err != nil {
			candidate.Problem = err.Error()
		} else {
			s.Key, candidate.plaintext = cmp.Or(s.Key, plaintext.Key), plaintext
			candidate.source = provenance.GetSourceVersion(plaintext, found.Version)
			candidate.version, candidate.isFirstFormat = found.Version, envelope.IsFirstFormat(found.Value)
			candidate.Writer, candidate.IsDeleted = plaintext.Writer, plaintext.Deleted
			candidate.Value, candidate.ValueBytes = plaintext.Value, len(plaintext.Value)
		}
		s.Candidates = append(s.Candidates, candidate)
	}
}

// openValue decrypts stored, and verifies that the key inside it belongs to record.
func openValue(keyring *envelope.Keyring, record wire.RecordID, version wire.Version, stored []byte) (envelope.Plaintext, error) {
	if auxiliary.IsRegisterVersion(version) {
		return envelope.Plaintext{}, errors.New("it is the state of a conditional write, and no value")
	}
	if requesttable.IsChunk(record, &version) {
		return envelope.Plaintext{}, errors.New("it is a chunk of a busy record's request IDs, and no value")
	}
	if version.IsZero() {
		return envelope.Plaintext{}, errors.New("it says that the record does not exist, which --delete chooses")
	}
	if stored == nil {
		return envelope.Plaintext{}, errors.New("no holder supplied the value")
	}
	plaintext, err := keyring.Open(record, version, stored)
	if isKeylessTombstone := plaintext.Deleted && plaintext.Key == ""; err == nil && !isKeylessTombstone && keyring.GetRecordID(plaintext.Key) != record {
		return envelope.Plaintext{}, errOtherKey
	}
	return plaintext, err
}

// checkKey is repair.SettleOptions.NamesRecord.
func checkKey(keyring *envelope.Keyring, id wire.RecordID, version wire.Version, stored []byte) (bool, error) {
	plaintext, err := openValue(keyring, id, version, stored)
	switch {
	case errors.Is(err, envelope.ErrInvalid), errors.Is(err, errOtherKey):
		return false, nil
	case err == nil && plaintext.Key == "":
		return false, errNoKey
	}
	return err == nil, err
}

func (s *Settlement) applyChoice(choice Choice) (Candidate, error) {
	chosen := slices.DeleteFunc(slices.Clone(s.Candidates), func(c Candidate) bool {
		return c.Problem != "" || !slices.Contains(choice.CandidateIDs, c.ID)
	})
	// Several ballots may have stored one value. Encryption binds it to its ETag, so these candidates are equal.
	chosen = slices.CompactFunc(chosen, func(a, b Candidate) bool { return a.ID == b.ID })
	switch {
	case choice.IsDeletion:
		return s.inheritMarks(Candidate{plaintext: envelope.Plaintext{Key: s.Key, Deleted: true}}), nil
	case len(choice.CandidateIDs) == 0:
		return Candidate{}, errNoChoice
	case len(chosen) != 1:
		return Candidate{}, fmt.Errorf("--choose names %d of its valid candidates, expected 1", len(chosen))
	}
	return s.inheritMarks(chosen[0]), nil
}

// inheritMarks keeps the marks that a later candidate may have had as the record's value, because only import removes those.
func (s *Settlement) inheritMarks(chosen Candidate) Candidate {
	for _, other := range s.Candidates {
		if other.IsVouched && chosen.version.Less(other.version) {
			chosen.plaintext = provenance.InheritMarks(chosen.plaintext, provenance.Decode(other.plaintext))
		}
	}
	return chosen
}

// RemoveValues deletes the decrypted values.
func (s *Settlement) RemoveValues() {
	for index := range s.Candidates {
		s.Candidates[index].Value = nil
	}
}

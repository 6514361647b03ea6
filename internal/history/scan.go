package history

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// ScanPath answers the administrator's ScanQuery with a ScanPage.
const ScanPath = "/v1/archive/scan"

// ScanQuery selects the highest value of each record, by descending record ID.
type ScanQuery struct {
	// Cursor, unless nil, selects only what is below it.
	Cursor []byte `json:"cursor,omitempty"`
	// IsSingle limits the page to one value.
	IsSingle bool `json:"is_single,omitempty"`
	// BeginsErasure makes the archive store no earlier write from now on, unless that has a Commit.
	// The scan therefore shows every record that the servers may not list.
	BeginsErasure bool `json:"begins_erasure,omitempty"`
	// ReadSince, unless zero, selects the records that may have been read since then, in any order and possibly repeated.
	// It includes those without a value.
	ReadSince time.Time `json:"read_since,omitzero"`
}

// ScannedValue is one envelope of an archive.
type ScannedValue struct {
	Record wire.RecordID `json:"record"`
	ETag   wire.Version  `json:"etag"`
	Stored []byte        `json:"stored"`
	// Lower, unless nil, is the cursor for the record's next lower value.
	Lower []byte `json:"lower,omitempty"`
}

// ScanPage is the answer to a ScanQuery.
type ScanPage struct {
	Values []ScannedValue `json:"values"`
	Next   []byte         `json:"next,omitempty"` // the cursor for the remaining records, or nil
}

// ScanValues calls visit, concurrently, with the highest value of each record of each archive, and with the record's
// lower ones until visit accepts one. It fails unless every agent has answered.
func (c Client) ScanValues(ctx context.Context, beginsErasure bool, visit func(ScannedValue) (isAccepted bool)) error {
	var scans errgroup.Group
	for _, agent := range c.Agents {
		scans.Go(func() error { return c.scanArchive(ctx, agent, ScanQuery{BeginsErasure: beginsErasure}, visit) })
	}
	return scans.Wait()
}

// ScanReadRecords calls visit for each record that may have been read since a time. It returns a client of the archives that have answered.
func (c Client) ScanReadRecords(ctx context.Context, since time.Time, visit func(ScannedValue)) (Client, error) {
	answering := Client{AgentClient: c.AgentClient}
	var failure error
	for _, agent := range c.Agents {
		hasArchive, err := c.scanReadRecordsOf(ctx, agent, since, visit)
		if hasArchive {
			answering.Agents = append(answering.Agents, agent)
		}
		failure = errors.Join(failure, err)
	}
	if len(answering.Agents) == 0 {
		return answering, cmp.Or(failure, ErrNoArchive)
	}
	return answering, nil
}

func (c Client) scanReadRecordsOf(ctx context.Context, agent cluster.Server, since time.Time, visit func(ScannedValue)) (hasArchive bool, err error) {
	query := ScanQuery{ReadSince: since.Add(-time.Nanosecond)} // The zero time selects every read too.
	for {
		var page ScanPage
		if hasArchive, err := c.requestPage(ctx, agent, ScanPath, query, &page); !hasArchive {
			return false, err
		}
		for _, value := range page.Values {
			visit(value)
		}
		if query.Cursor = page.Next; query.Cursor == nil {
			return true, nil
		}
	}
}

func (c Client) scanArchive(ctx context.Context, agent cluster.Server, query ScanQuery, visit func(ScannedValue) bool) error {
	for {
		var page ScanPage
		if _, err := c.requestPage(ctx, agent, ScanPath, query, &page); err != nil {
			return err
		}
		for _, value := range page.Values {
			for !visit(value) && value.Lower != nil {
				var single ScanPage
				if _, err := c.requestPage(ctx, agent, ScanPath, ScanQuery{Cursor: value.Lower, IsSingle: true}, &single); err != nil {
					return err
				}
				if len(single.Values) == 0 {
					break // The lower values have expired.
				}
				value = single.Values[0]
			}
		}
		if page.Next == nil {
			return nil
		}
		query = ScanQuery{Cursor: page.Next}
	}
}

package wire

import "slices"

const (
	// MaxBatchRecordCount bounds the records of a FetchBatch or an InstallBatch.
	MaxBatchRecordCount = 1024
	// MaxBatchBytes bounds the values and tables in the reply to a FetchBatch.
	MaxBatchBytes = 512 << 10
)

// Payload is the bytes that the digests of a version name.
type Payload struct{ Value, Table []byte }

// GetBytes returns the size of the value and the table.
func (p *Payload) GetBytes() int { return len(p.Value) + len(p.Table) }

// MatchesPayload reports whether payload has the value and the table of v.
func (v Version) MatchesPayload(payload Payload) bool {
	return v.MatchesValue(payload.Value) && v.MatchesTable(payload.Table)
}

// BatchCopy is a stable version of one record, with its bytes.
type BatchCopy struct {
	Record  RecordID
	Version Version
	Payload
}

// Batch holds the arguments or the results of a FetchBatch or an InstallBatch.
type Batch struct {
	Records []RecordID // the request of a FetchBatch
	// Payloads, in the reply to a FetchBatch, are those of the committed versions of the first Records. A payload
	// is empty if the server lacks it, or if it exceeds MaxSmallValueBytes.
	Payloads []Payload
	Copies   []BatchCopy // the request of an InstallBatch
}

// ListInstalls returns the Installs that r, an InstallBatch, stands for.
func (r *Request) ListInstalls(yield func(*Request) bool) {
	var install Request
	for index := range r.Batch.Copies {
		copied := &r.Batch.Copies[index]
		install = Request{
			Kind: KindInstall, ID: r.ID, Map: r.Map, IsRecovery: r.IsRecovery,
			Record: copied.Record, Version: copied.Version, Value: copied.Value, Table: copied.Table,
		}
		if !yield(&install) {
			return
		}
	}
}

func (b *Batch) getCopiedBytes() (byteCount int) {
	for index := range b.Copies {
		byteCount += b.Copies[index].GetBytes()
	}
	return byteCount
}

const minPayloadBytes = 4 + 4

func (c *codec) codePayloads(payloads *[]Payload) {
	c.detachInput()
	codeLength(c, payloads, minPayloadBytes, MaxBatchRecordCount)
	for index := range *payloads {
		c.codePayload(&(*payloads)[index])
	}
}

func (c *codec) codeBatchCopies(copies *[]BatchCopy) {
	c.detachInput()
	codeLength(c, copies, len(RecordID{})+1+minPayloadBytes, MaxBatchRecordCount)
	for index := range *copies {
		copied := &(*copies)[index]
		c.codeArray(copied.Record[:])
		c.codeVersion(&copied.Version)
		c.codePayload(&copied.Payload)
	}
}

func (c *codec) codePayload(payload *Payload) {
	c.codeBytes(&payload.Value, MaxSmallValueBytes)
	c.codeBytes(&payload.Table, MaxSmallValueBytes)
}

// detachInput copies the remaining input, so that the byte strings decoded from it outlive the frame.
func (c *codec) detachInput() {
	if c.isDecoding {
		c.buffer = slices.Clone(c.buffer)
	}
}

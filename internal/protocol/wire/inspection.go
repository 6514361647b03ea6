package wire

// Inspection names a request by which an agent or an administrator's command can find that a server lacks
// a version: a Summarize, List or Read (docs/protocol.md, "Lost disks"). The zero value names none.
type Inspection struct {
	OpeningID uint64 // see DiskPosition
	Number    uint64 // rises with each inspection; the opening itself has FirstInspectionNumber
}

// FirstInspectionNumber stands for every inspection before the server opened its data directory.
const FirstInspectionNumber = 1

// IsInspectedAfter reports whether an inspection after known may have missed the versions that r shows.
func (r *Reply) IsInspectedAfter(known Inspection) bool {
	return r.MissedByNumber != 0 && (known.OpeningID != r.LatestInspection.OpeningID || known.Number < r.MissedByNumber)
}

// codeInspectionFlag codes the last field of a request, which is absent unless it is set.
func (c *codec) codeInspectionFlag(r *Request) {
	if c.isDecoding && len(c.buffer) > 0 || r.AsksInspections {
		if c.codeBool(&r.AsksInspections); !r.AsksInspections {
			c.fail("inspection flag is present and not set")
		}
	}
}

// codeInspections codes the last fields of a reply, which are absent unless its request has asked for them.
func (c *codec) codeInspections(r *Reply) {
	if c.isDecoding && len(c.buffer) > 0 || r.LatestInspection.OpeningID != 0 {
		c.codeUint64(&r.LatestInspection.OpeningID)
		c.codeUint64(&r.LatestInspection.Number)
		if c.codeUint64(&r.MissedByNumber); r.LatestInspection.OpeningID == 0 {
			c.fail("inspection has the opening ID 0")
		}
	}
}

// hasInspections reports whether the requests and replies of kind k can have the fields above.
func (k Kind) hasInspections() bool { return k <= KindFetch && k != KindCommit || k == KindFollowUp }

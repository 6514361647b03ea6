package wire

// Inspection names a request by which an agent or an administrator's command can find that a server lacks
// a version: a Summarize, Sketch, List, Read or Prepare without IsRoutine (docs/protocol.md, "Inspections").
// The zero value names none.
type Inspection struct {
	OpeningID uint64 // see DiskPosition
	Number    uint64 // rises with each inspection; the opening itself has FirstInspectionNumber
}

// FirstInspectionNumber stands for every inspection before the server opened its data directory.
const FirstInspectionNumber = 1

// Succeeds reports whether i, which a server has just reported, should replace known.
func (i Inspection) Succeeds(known Inspection) bool {
	return i.OpeningID != 0 && (i.OpeningID != known.OpeningID || i.Number > known.Number)
}

// IsInspectedAfter reports whether an inspection after known may have missed the versions that r shows.
func (r *Reply) IsInspectedAfter(known Inspection) bool {
	return r.MissedByNumber != 0 && (known.OpeningID != r.LatestInspection.OpeningID || known.Number < r.MissedByNumber)
}

// InspectionFlag is the bit of an encoded ID that stands for Request.AsksInspections.
const InspectionFlag = 1 << 63

// codeID codes the ID of a request or a reply. The decoded ID lacks InspectionFlag.
func (c *codec) codeID(id *uint64, hasFlag *bool) {
	field := *id
	if *hasFlag {
		field |= InspectionFlag
	}
	if c.codeUint64(&field); c.isDecoding {
		*id, *hasFlag = field&^InspectionFlag, field&InspectionFlag != 0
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

// hasInspections reports whether the replies of kind k can have the fields above.
func (k Kind) hasInspections() bool { return k.IsLookup() || k.IsUpload() || k == KindFollowUp }

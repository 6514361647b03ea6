package wire

// Optional fields follow the header of a frame whose kind has extensionFlag.

const extensionFlag = 0x40

// fieldSet says which optional fields a frame has. A field is present unless it has its zero value.
type fieldSet uint64

// The optional fields of a request, in the order of their encoding.
const (
	fieldMinimum fieldSet = 1 << iota
	fieldTableChoice
	fieldStoredTable
	fieldHighestRound
	fieldIsReplaced
	fieldTicketID
	fieldMinTurn
	fieldPreparesWriteBack
	fieldKnownGroups
	fieldPriorInspection
	fieldAsksListDigest
	fieldAsksLoad
	fieldIsRoutine
	fieldAsksTermChanges
	fieldPriority
	fieldAsksHeldSerial
	fieldAbsenceQueries
	fieldKeepsTurn
	fieldValuePart

	// These two share a bit that only a Store uses, which servers of earlier releases ignore in other requests.
	fieldAsksClocks       = fieldIsReplaced
	fieldAsksMissedWrites = fieldIsReplaced
	// These two share a bit that only a List uses, for the same reason.
	fieldAsksBacklog       = fieldAsksListDigest
	fieldAsksOutsideCopies = fieldAsksListDigest
	// fieldIsBlind shares a bit that no Prepare has used.
	fieldIsBlind = fieldIsRoutine
)

// The optional fields of a reply, in the order of their encoding.
const (
	fieldPromise fieldSet = 1 << iota
	fieldTable
	fieldOnceCommitted
	fieldHasPage
	fieldTicket
	fieldNeedsAdmission
	fieldListDigest
	fieldWriteRate
	fieldHasReaders
	fieldClocks
	_ // Servers of release 0.7.0 set this one only after Request.AsksBacklog.
	fieldMissedWrites
	fieldHasOutsideCopies
	fieldHeldSerial
	fieldAbsentSerial
	fieldIsHot
)

func (s *fieldSet) addIf(isPresent bool, field fieldSet) {
	if isPresent {
		*s |= field
	}
}

func (s fieldSet) contains(field fieldSet) bool { return s&field != 0 }

func (r *Request) listOptionalFields() (fields fieldSet) {
	fields.addIf(!r.Minimum.IsZero(), fieldMinimum)
	fields.addIf(r.TableChoice != TableNone, fieldTableChoice)
	fields.addIf(len(r.Table) > 0, fieldStoredTable)
	fields.addIf(r.HighestRound != 0, fieldHighestRound)
	fields.addIf(r.IsReplaced, fieldIsReplaced)
	fields.addIf(r.TicketID != 0, fieldTicketID)
	fields.addIf(r.MinTurn.Microseconds() > 0, fieldMinTurn)
	fields.addIf(r.Kind == KindPrepare && r.IsWriteBack, fieldPreparesWriteBack)
	fields.addIf(len(r.KnownGroups) > 0, fieldKnownGroups)
	fields.addIf(r.PriorInspection != Inspection{}, fieldPriorInspection)
	fields.addIf(r.AsksListDigest, fieldAsksListDigest)
	fields.addIf(r.AsksLoad, fieldAsksLoad)
	fields.addIf(r.IsRoutine, fieldIsRoutine)
	fields.addIf(r.AsksTermChanges, fieldAsksTermChanges)
	fields.addIf(r.Priority != 0, fieldPriority)
	fields.addIf(r.AsksClocks, fieldAsksClocks)
	fields.addIf(r.AsksHeldSerial, fieldAsksHeldSerial)
	fields.addIf(len(r.AbsenceQueries) > 0, fieldAbsenceQueries)
	fields.addIf(r.AsksMissedWrites, fieldAsksMissedWrites)
	fields.addIf(r.IsBlind, fieldIsBlind)
	fields.addIf(r.KeepsTurn, fieldKeepsTurn)
	fields.addIf(r.ValuePart != ValuePart{}, fieldValuePart)
	fields.addIf(r.AsksBacklog, fieldAsksBacklog)
	fields.addIf(r.AsksOutsideCopies, fieldAsksOutsideCopies)
	return fields
}

func (r *Reply) listOptionalFields() (fields fieldSet) {
	if !r.Status.HasBody() {
		return 0
	}
	fields.addIf(!r.Promise.IsZero(), fieldPromise)
	fields.addIf(len(r.Table) > 0, fieldTable)
	fields.addIf(r.OnceCommitted != 0, fieldOnceCommitted)
	fields.addIf(r.HasPage, fieldHasPage)
	fields.addIf(r.Ticket != nil, fieldTicket)
	fields.addIf(r.NeedsAdmission, fieldNeedsAdmission)
	fields.addIf(r.Kind == KindList && r.Control != nil && r.Control.ListDigest != ListDigest{}, fieldListDigest)
	fields.addIf(r.WriteRate != 0, fieldWriteRate)
	fields.addIf(r.HasReaders, fieldHasReaders)
	fields.addIf(r.IsHot, fieldIsHot)
	fields.addIf(r.Clocks != Clocks{}, fieldClocks)
	fields.addIf(r.HeldSerial != 0, fieldHeldSerial)
	fields.addIf(r.AbsentSerial != 0, fieldAbsentSerial)
	fields.addIf(r.HasOutsideCopies, fieldHasOutsideCopies)
	fields.addIf(r.Kind == KindList && r.Control != nil && len(r.Control.MissedWrites) > 0, fieldMissedWrites)
	return fields
}

// codeKind codes the first byte of a frame, and reports whether the frame has optional fields.
func (c *codec) codeKind(kind *Kind, fields fieldSet) (isExtended bool) {
	coded := uint8(*kind)
	if fields != 0 {
		coded |= extensionFlag
	}
	codeEnum(c, &coded, extensionFlag|uint8(lastKind))
	if c.isDecoding {
		*kind = Kind(coded &^ extensionFlag)
		if *kind > lastKind {
			c.rejectKind(*kind)
		}
	}
	return coded&extensionFlag != 0
}

func (c *codec) codeOptionalRequestFields(r *Request, fields fieldSet) {
	c.codeVarint((*uint64)(&fields))
	if fields.contains(fieldMinimum) {
		c.codeRecordBallot(&r.Minimum)
	}
	if fields.contains(fieldTableChoice) {
		codeEnum(c, &r.TableChoice, TableAny)
	}
	if fields.contains(fieldStoredTable) {
		c.codeBytes(&r.Table, MaxTableBytes)
	}
	if fields.contains(fieldHighestRound) {
		c.codeVarint(&r.HighestRound)
	}
	if fields.contains(fieldTicketID) {
		c.codeUint64(&r.TicketID)
	}
	if fields.contains(fieldMinTurn) {
		c.codeMicroseconds(&r.MinTurn)
	}
	if fields.contains(fieldKnownGroups) {
		codeLength(c, &r.KnownGroups, 8, MaxKnownGroupCount)
		for index := range r.KnownGroups {
			c.codeUint64(&r.KnownGroups[index])
		}
	}
	if fields.contains(fieldPriorInspection) {
		c.codeUint64(&r.PriorInspection.OpeningID)
		c.codeVarint(&r.PriorInspection.Number)
	}
	if fields.contains(fieldPriority) {
		codeEnum(c, &r.Priority, MaxCallPriority)
	}
	if fields.contains(fieldAbsenceQueries) {
		c.codeChunkQueries(&r.AbsenceQueries, MaxAbsenceQueryCount)
	}
	if fields.contains(fieldValuePart) {
		c.codeValuePart(&r.ValuePart)
	}
	if c.isDecoding {
		r.IsWriteBack = fields.contains(fieldPreparesWriteBack)
		r.AsksListDigest = !r.Kind.IsLookup() && r.Kind != KindStatus && fields.contains(fieldAsksListDigest)
		r.AsksOutsideCopies = r.Kind == KindStatus && fields.contains(fieldAsksOutsideCopies)
		r.AsksBacklog = r.Kind.IsLookup() && fields.contains(fieldAsksBacklog)
		r.IsRoutine = r.Kind != KindPrepare && fields.contains(fieldIsRoutine)
		r.IsBlind = r.Kind == KindPrepare && fields.contains(fieldIsBlind)
		r.AsksTermChanges = fields.contains(fieldAsksTermChanges)
		r.AsksClocks = r.Kind.mayAskClocks() && fields.contains(fieldAsksClocks)
		r.AsksHeldSerial = fields.contains(fieldAsksHeldSerial)
		r.KeepsTurn = fields.contains(fieldKeepsTurn)
		r.AsksLoad = fields.contains(fieldAsksLoad)
		r.AsksMissedWrites = r.Kind == KindList && fields.contains(fieldAsksMissedWrites)
		r.IsReplaced = !r.Kind.mayAskClocks() && r.Kind != KindList && fields.contains(fieldIsReplaced)
		c.checkOptionalFields(fields, r.listOptionalFields())
	}
}

func (c *codec) codeOptionalReplyFields(r *Reply, fields fieldSet) {
	c.codeVarint((*uint64)(&fields))
	if fields.contains(fieldPromise) {
		c.codeRecordBallot(&r.Promise)
	}
	if fields.contains(fieldTable) {
		c.codeBytes(&r.Table, MaxTableBytes)
	}
	if fields.contains(fieldOnceCommitted) {
		c.codeMarkSet(&r.OnceCommitted)
	}
	if fields.contains(fieldTicket) {
		c.codeTicketReply(getControl(c, &r.Ticket))
	}
	if fields.contains(fieldListDigest) {
		c.codeArray(getControl(c, &r.Control).ListDigest[:])
	}
	if fields.contains(fieldWriteRate) {
		c.codeVarint(&r.WriteRate)
	}
	if fields.contains(fieldClocks) {
		c.codeUint64(&r.Clocks.UnixMicro)
		c.codeUint64(&r.Clocks.MonotonicMicro)
		c.codeUint64((*uint64)(&r.Clocks.Uptime))
	}
	if fields.contains(fieldMissedWrites) {
		c.codeMissedWrites(&getControl(c, &r.Control).MissedWrites)
	}
	if fields.contains(fieldHeldSerial) {
		c.codeVarint(&r.HeldSerial)
	}
	if fields.contains(fieldAbsentSerial) {
		c.codeVarint(&r.AbsentSerial)
	}
	if c.isDecoding {
		r.NeedsAdmission = fields.contains(fieldNeedsAdmission)
		r.HasReaders = fields.contains(fieldHasReaders)
		r.IsHot = fields.contains(fieldIsHot)
		r.HasOutsideCopies = fields.contains(fieldHasOutsideCopies)
		r.HasPage = fields.contains(fieldHasPage)
		c.checkOptionalFields(fields, r.listOptionalFields())
	}
}

// checkOptionalFields rejects unknown fields, and those that are present with their zero value.
func (c *codec) checkOptionalFields(announced, decoded fieldSet) {
	if announced == 0 || announced != decoded {
		c.fail("frame announces the optional fields %#x, and has %#x", announced, decoded)
	}
}

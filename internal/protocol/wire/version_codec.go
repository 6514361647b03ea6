package wire

import "encoding/binary"

// minVersionBytes is below the size of every encoded version but the zero one.
const minVersionBytes = 8 + 32

// versionForm says which fields of a version follow it. The others are zero.
type versionForm uint8

const (
	formZero        versionForm = iota
	formBlind                   // counter, time and digest
	formConditional             // also origin and sequence
	formBallot                  // also the ballot of an auxiliary register

	// These flags combine with the forms above.
	formHasRecordBallot versionForm = 4 // term and round; the counter and the sequence are then differences too
	formHasNonce        versionForm = 8
	formHasTable        versionForm = 16

	maxForm = formBallot | formHasRecordBallot | formHasNonce | formHasTable
)

func getVersionForm(version *Version) versionForm {
	form := formBlind
	switch {
	case version.Sequence > 0 && version.Ballot != Ballot{}:
		form = formBallot
	case version.Sequence > 0:
		form = formConditional
	case version.isZero():
		return formZero
	}
	if version.RecordBallot.IsZero() {
		return form
	}
	if version.RecordBallot.IsExclusive() {
		form |= formHasNonce
	}
	if version.TableDigest != (TableDigest{}) {
		form |= formHasTable
	}
	return form | formHasRecordBallot
}

// codeVersion rejects every encoding but the shortest, so that versions which compare as equal are identical.
func (c *codec) codeVersion(version *Version) {
	var form versionForm
	if c.isDecoding {
		*version = Version{}
	} else {
		form = getVersionForm(version)
	}
	codeEnum(c, &form, maxForm)
	switch {
	case form == formZero:
		return
	case form&formHasRecordBallot != 0:
		c.codeCompactFields(version, form)
	default:
		c.codeFixedFields(version, form)
	}
	if form&formBallot == formBallot {
		c.codeArray(version.Ballot[:])
	}
	if c.isDecoding && form != getVersionForm(version) {
		c.fail("version has form %d, expected %d", form, getVersionForm(version))
	}
}

// codeFixedFields codes a version that has no RecordBallot.
func (c *codec) codeFixedFields(version *Version, form versionForm) {
	if !c.isDecoding {
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, version.Counter)
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, uint64(version.UnixNano))
		c.buffer = append(c.buffer, version.Digest[:]...)
	} else if field := c.consume(8 + 8 + 32); field != nil {
		version.Counter = binary.BigEndian.Uint64(field)
		version.UnixNano = int64(binary.BigEndian.Uint64(field[8:]))
		version.Digest = [32]byte(field[16:])
	}
	if form >= formConditional {
		c.codeUint64(&version.Origin)
		c.codeUint64(&version.Sequence)
	}
}

// previousNumbers holds the last value that a frame has coded for each field. The versions of one record have
// similar numbers, so their differences take about one byte each, and a full page fits in one datagram.
type previousNumbers struct{ term, round, counter, sequence uint64 }

// codeCompactFields codes a version that has a RecordBallot.
func (c *codec) codeCompactFields(version *Version, form versionForm) {
	c.codeDifference(&version.RecordBallot.Term, &c.previous.term)
	c.codeDifference(&version.RecordBallot.Round, &c.previous.round)
	if form&formHasNonce != 0 {
		c.codeUint64(&version.RecordBallot.Nonce)
	}
	c.codeDifference(&version.Counter, &c.previous.counter)
	unixNano := uint64(version.UnixNano)
	c.codeUint64(&unixNano)
	if c.isDecoding {
		version.UnixNano = int64(unixNano)
	}
	c.codeArray(version.Digest[:])
	if form&formBallot >= formConditional {
		c.codeUint64(&version.Origin)
		c.codeDifference(&version.Sequence, &c.previous.sequence)
	}
	if form&formHasTable != 0 {
		c.codeArray(version.TableDigest[:])
	}
}

func (c *codec) codeRecordBallot(ballot *RecordBallot) {
	c.codeDifference(&ballot.Term, &c.previous.term)
	c.codeDifference(&ballot.Round, &c.previous.round)
	c.codeUint64(&ballot.Nonce)
}

// codeDifference codes value minus previous as a zigzag varint, and then sets previous to value.
func (c *codec) codeDifference(value, previous *uint64) {
	difference := int64(*value - *previous)
	zigzag := uint64(difference<<1) ^ uint64(difference>>63)
	c.codeVarint(&zigzag)
	if c.isDecoding {
		*value = *previous + ((zigzag >> 1) ^ -(zigzag & 1))
	}
	*previous = *value
}

func (c *codec) codeVersions(versions *[]Version, maxCount int) {
	codeLength(c, versions, minVersionBytes, maxCount)
	for index := range *versions {
		c.codeVersion(&(*versions)[index])
	}
}

// codeAscendingVersions codes a list that must ascend strictly from above lowerBound.
func (c *codec) codeAscendingVersions(versions *[]Version, lowerBound Version, maxCount int) {
	if c.codeVersions(versions, maxCount); !c.isDecoding {
		return
	}
	previous := &lowerBound
	for index := range *versions {
		version := &(*versions)[index]
		if CompareVersions(previous, version) >= 0 {
			c.fail("version at index %d is not above its predecessor", index)
			return
		}
		previous = version
	}
}

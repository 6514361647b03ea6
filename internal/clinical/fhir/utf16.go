package fhir

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
)

var errMalformedUTF16 = errors.New("the UTF-16 text has an unpaired surrogate or ends within a character")

// utf16ByteOrders has the byte order for each byte order mark.
var utf16ByteOrders = map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}

// utf16Validator passes its input on, and fails at malformed UTF-16, which the decoder would replace with U+FFFD.
type utf16Validator struct {
	input              io.Reader
	order              binary.ByteOrder
	partialUnit        []byte
	awaitsLowSurrogate bool
}

// addUTF16Validation returns a reader of input, which validates it if it begins with a byte order mark of UTF-16.
func addUTF16Validation(input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	mark, err := buffered.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if order := utf16ByteOrders[string(mark)]; order != nil {
		return &utf16Validator{input: buffered, order: order}, nil
	}
	return buffered, nil
}

func (v *utf16Validator) Read(buffer []byte) (int, error) {
	const surrogateMask, highSurrogate, lowSurrogate = 0xfc00, 0xd800, 0xdc00
	readBytes, err := v.input.Read(buffer)
	for index, value := range buffer[:readBytes] {
		if v.partialUnit = append(v.partialUnit, value); len(v.partialUnit) < 2 {
			continue
		}
		kind := v.order.Uint16(v.partialUnit) & surrogateMask
		if v.awaitsLowSurrogate != (kind == lowSurrogate) {
			return index, errMalformedUTF16
		}
		v.partialUnit = v.partialUnit[:0]
		v.awaitsLowSurrogate = kind == highSurrogate
	}
	if errors.Is(err, io.EOF) && (v.awaitsLowSurrogate || len(v.partialUnit) > 0) {
		err = errMalformedUTF16
	}
	return readBytes, err
}

package fhir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"
	"testing"
	"testing/iotest"
)

func TestMalformedUTF16IsRefused(t *testing.T) {
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		readLine := func(padding []byte, units ...uint16) ([]byte, error) {
			text, _ := binary.Append(nil, order, append([]uint16{0xfeff}, units...))
			reader, err := newLineReader(iotest.OneByteReader(bytes.NewReader(append(text, padding...))))
			if err != nil {
				return nil, err
			}
			return reader.readLine()
		}
		if line, err := readLine(nil, 'a', 0xd83d, 0xde00, 0xfffd); string(line) != "a\U0001f600\ufffd" || err != nil {
			t.Errorf("valid %v text gives %q and %v, expected its characters", order, line, err)
		}
		for _, units := range [][]uint16{{0xd83d, 'a', '\n'}, {'a', 0xde00, '\n'}, {0xd83d, 0xd83d, 0xde00}, {'a', 0xd83d}} {
			if line, err := readLine(nil, units...); !errors.Is(err, errMalformedUTF16) {
				t.Errorf("the %v units %x give %q and %v, expected a refusal", order, units, line, err)
			}
		}
		if line, err := readLine([]byte{'b'}, 'a'); !errors.Is(err, errMalformedUTF16) {
			t.Errorf("an odd number of bytes gives %q and %v, expected a refusal", line, err)
		}
	}
}

func TestLineAboveTheLimitIsRefused(t *testing.T) {
	reader, err := newLineReader(bytes.NewReader(make([]byte, maxLineBytes+1)))
	if err == nil {
		_, err = reader.readLine()
	}
	if err == nil || !strings.Contains(err.Error(), "exceeds the limit") {
		t.Errorf("error = %v, expected one that names the limit", err)
	}
}

package wire

import (
	"reflect"
	"slices"
	"testing"
)

func TestWhatAVenueOfAPrivateChainVerifies(t *testing.T) {
	t.Run("13", func(t *testing.T) { testPrivateHeight(t, "protocol-13/") })
	t.Run("12", func(t *testing.T) { testPrivateHeight(t, "protocol-12/") })
	t.Run("10", func(t *testing.T) { testPrivateHeight(t, "") })
}

func testPrivateHeight(t *testing.T, folder string) {
	var file struct {
		Genesis  Genesis
		Record   hexBytes
		Receipts []hexBytes
		Venues   []struct {
			View, Nonces hexBytes
			Lines        []Line
		}
	}
	load(t, folder+"privacy.json", &file)
	v := NewVerifier(&file.Genesis)
	if entry, err := Decode(file.Record, ReadEntry); err != nil || v.Entry(entry) != nil {
		t.Errorf("the record was refused: %v", err)
	}
	for i, bytes := range file.Receipts {
		if receipt, err := Decode(bytes, ReadReceipt); err != nil || v.Receipt(receipt) != nil {
			t.Errorf("receipt %d was refused: %v", i, err)
		}
	}
	linesOf := func(bytes []byte) ([]Line, error) {
		view, err := Decode(bytes, ReadView)
		if err != nil {
			return nil, err
		}
		return v.View(view)
	}
	for venue, c := range file.Venues {
		if nonces, err := Decode(c.Nonces, ReadNonceRead); err != nil || v.Nonces(uint64(venue), nonces) != nil {
			t.Errorf("venue %d's nonces were refused: %v", venue, err)
		}
		if lines, err := linesOf(c.View); err != nil || !reflect.DeepEqual(lines, c.Lines) {
			t.Errorf("venue %d's view gave %v: %v", venue, lines, err)
		}
		for at := range c.View {
			changed := slices.Clone(c.View)
			changed[at] ^= 1
			if _, err := linesOf(changed); err == nil {
				t.Errorf("venue %d's view passed with byte %d changed", venue, at)
			}
		}
	}
}

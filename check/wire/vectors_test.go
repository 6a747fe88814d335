package wire

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

func load(t *testing.T, name string, into any) {
	text, err := os.ReadFile("../../vectors/" + name)
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// inEachProtocol runs a test on this program's vectors, and on those of the first release.
func inEachProtocol(t *testing.T, test func(t *testing.T, folder string)) {
	t.Run("10", func(t *testing.T) { test(t, "") })
	t.Run("9", func(t *testing.T) { test(t, "protocol-9/") })
}

func verifier(t *testing.T, folder string) *Verifier {
	var file struct {
		Chain   Digest `json:"chain_id"`
		Genesis Genesis
	}
	file.Genesis.Version = 9 // The first release's vectors name no version.
	load(t, folder+"genesis.json", &file)
	v := NewVerifier(&file.Genesis)
	if v.Chain != file.Chain {
		t.Fatalf("the chain id is %v, not %v", file.Chain, v.Chain)
	}
	return v
}

func TestBatches(t *testing.T) { inEachProtocol(t, testBatches) }

func TestSlices(t *testing.T) { testBatches(t, "protocol-11/") }

func testBatches(t *testing.T, folder string) {
	var file struct {
		Valid, Invalid []struct {
			Bytes  hexBytes
			Digest Digest
			Why    string
		}
	}
	load(t, folder+"batches.json", &file)
	v := verifier(t, folder)
	for i, c := range file.Valid {
		b, err := DecodeBatch(c.Bytes)
		if err != nil || v.Batch(b) != nil || b.Digest() != c.Digest || string(b.Encode()) != string(c.Bytes) {
			t.Errorf("valid batch %d does not come back the same: %v", i, err)
		}
	}
	for _, c := range file.Invalid {
		if b, err := DecodeBatch(c.Bytes); err == nil && v.Batch(b) == nil {
			t.Errorf("accepted %s", c.Why)
		}
	}
}

func TestCertificates(t *testing.T) { inEachProtocol(t, testCertificates) }

func testCertificates(t *testing.T, folder string) {
	var file struct {
		Certified []struct {
			Bytes hexBytes
			Valid bool
			Why   string
		}
	}
	load(t, folder+"headers.json", &file)
	v := verifier(t, folder)
	for _, c := range file.Certified {
		certified, err := Decode(c.Bytes, ReadCertified)
		if valid := err == nil && v.Certified(certified) == nil; valid != c.Valid {
			t.Errorf("%s: valid is %v", c.Why, valid)
		}
	}
}

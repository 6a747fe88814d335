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

func verifier(t *testing.T) *Verifier {
	var file struct {
		Chain   Digest `json:"chain_id"`
		Genesis Genesis
	}
	load(t, "genesis.json", &file)
	v := NewVerifier(&file.Genesis)
	if v.Chain != file.Chain {
		t.Fatalf("the chain id is %v, not %v", file.Chain, v.Chain)
	}
	return v
}

func TestBatches(t *testing.T) {
	var file struct {
		Valid, Invalid []struct {
			Bytes  hexBytes
			Digest Digest
			Why    string
		}
	}
	load(t, "batches.json", &file)
	v := verifier(t)
	for i, c := range file.Valid {
		b, err := DecodeBatch(c.Bytes)
		if err != nil || v.Batch(b, 0) != nil || b.Digest() != c.Digest || string(b.Encode()) != string(c.Bytes) {
			t.Errorf("valid batch %d does not come back the same: %v", i, err)
		}
	}
	for _, c := range file.Invalid {
		if b, err := DecodeBatch(c.Bytes); err == nil && v.Batch(b, 0) == nil {
			t.Errorf("accepted %s", c.Why)
		}
	}
}

func TestCertificates(t *testing.T) {
	var file struct {
		Certified []struct {
			Bytes hexBytes
			Valid bool
			Why   string
		}
	}
	load(t, "headers.json", &file)
	v := verifier(t)
	for _, c := range file.Certified {
		certified, err := Decode(c.Bytes, ReadCertified)
		if valid := err == nil && v.Certified(certified) == nil; valid != c.Valid {
			t.Errorf("%s: valid is %v", c.Why, valid)
		}
	}
}

func TestHandOversAndTheHeadersBetween(t *testing.T) {
	type cases []struct {
		Why   string
		Known int
		Valid bool
		Bytes hexBytes
	}
	var file struct {
		Genesis   Genesis
		Chain     Digest                     `json:"chain_id"`
		HandOvers []struct{ Bytes hexBytes } `json:"hand_overs"`
		Pushed    cases                      `json:"hand_over_cases"`
		Headers   cases                      `json:"header_cases"`
	}
	load(t, "epochs.json", &file)
	if err := file.Genesis.CheckMembers(); err != nil || file.Genesis.ChainID() != file.Chain {
		t.Fatal("the genesis is refused, or has another id: ", err)
	}
	push := func(v *Verifier, encoded []byte) error {
		h, err := Decode(encoded, ReadHandOver)
		if err != nil {
			t.Fatal(err)
		}
		return v.Push(h)
	}
	knowing := func(count int) *Verifier {
		v := NewVerifier(&file.Genesis)
		for _, h := range file.HandOvers[:count] {
			if err := push(v, h.Bytes); err != nil {
				t.Fatal(err)
			}
		}
		return v
	}
	for _, c := range file.Pushed {
		if err := push(knowing(c.Known), c.Bytes); (err == nil) != c.Valid {
			t.Errorf("%s: %v", c.Why, err)
		}
	}
	for _, c := range file.Headers {
		certified, _ := Decode(c.Bytes, ReadCertified)
		if err := knowing(c.Known).Certified(certified); (err == nil) != c.Valid {
			t.Errorf("%s: %v", c.Why, err)
		}
	}
}

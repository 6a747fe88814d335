package ledger

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"tidewater/check/wire"
)

type netVectors struct {
	Genesis        wire.Genesis
	Chain          wire.Digest `json:"chain_id"`
	Root           wire.Digest `json:"state_root"`
	Valid, Invalid []struct{ Why, Bytes, Receipt string }
}

func loadNets(t *testing.T) (v netVectors) {
	text, err := os.ReadFile("../../vectors/nets.json")
	if err == nil {
		err = json.Unmarshal(text, &v)
	}
	if err != nil || len(v.Valid) == 0 || len(v.Invalid) == 0 {
		t.Fatal("the vectors cannot be read: ", err)
	}
	return v
}

func unhex(text string) []byte {
	bytes, _ := hex.DecodeString(text)
	return bytes
}

func TestNetsGiveTheOutcomesAndTheRootOfTheVectors(t *testing.T) {
	v := loadNets(t)
	verifier, state := wire.NewVerifier(&v.Genesis), New(&v.Genesis)
	if verifier.Chain != v.Chain {
		t.Fatalf("the chain id is %v, not %v", verifier.Chain, v.Chain)
	}
	for _, c := range v.Valid {
		b, err := wire.DecodeBatch(unhex(c.Bytes))
		if err != nil || verifier.Batch(b) != nil || hex.EncodeToString(b.Encode()) != c.Bytes {
			t.Fatalf("%s: the batch does not come back the same: %v", c.Why, err)
		}
		receipt, err := wire.Decode(unhex(c.Receipt), wire.ReadReceipt)
		if err != nil || verifier.Receipt(receipt) != nil {
			t.Fatalf("%s: the receipt is refused: %v", c.Why, err)
		}
		if result, _ := state.Apply(b, receipt.Time()); !reflect.DeepEqual(result, receipt.Result) {
			t.Errorf("%s: %+v, not %+v", c.Why, result.Outcomes, receipt.Result.Outcomes)
		}
	}
	if state.Root() != v.Root {
		t.Errorf("the root is %v, not %v", state.Root(), v.Root)
	}
	for _, c := range v.Invalid {
		if _, err := wire.DecodeBatch(unhex(c.Bytes)); err == nil {
			t.Errorf("accepted %s", c.Why)
		}
	}
}

func TestAChainOfProtocol9RefusesANetAndItsReceipt(t *testing.T) {
	v := loadNets(t)
	v.Genesis.Version = 9
	verifier := wire.NewVerifier(&v.Genesis)
	b, _ := wire.DecodeBatch(unhex(v.Valid[0].Bytes))
	receipt, _ := wire.Decode(unhex(v.Valid[0].Receipt), wire.ReadReceipt)
	b.IsProtocol9, receipt.IsExtended = true, false
	// No signature holds now, so each must be refused for its format.
	if err := verifier.Batch(b); err == nil || err.Error() != "malformed_batch" {
		t.Error("the net: ", err)
	}
	if err := verifier.Receipt(receipt); err == nil || !strings.Contains(err.Error(), "an outcome that this chain does not have") {
		t.Error("its receipt: ", err)
	}
}

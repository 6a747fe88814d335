package wire

import "testing"

func TestAGenesisHasNoUnknownKey(t *testing.T) {
	const sound = "protocol_version = 10\n[[accounts]]\nmandates = [0]\n"
	if _, err := ReadGenesis(sound); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadGenesis(sound + "fundr = 0\n"); err == nil {
		t.Fatal("an unknown key was accepted")
	}
}

func TestAnAssetHasNoNULInItsName(t *testing.T) {
	for asset, isSound := range map[string]bool{
		`{name = "USD", decimals = 0}`: true,
		`{name = "US\u0000D"}`:         false,
		`"US\u0000D"`:                  false,
	} {
		if _, err := ReadGenesis("protocol_version = 10\nassets = [" + asset + "]\n"); (err == nil) != isSound {
			t.Errorf("%s: %v", asset, err)
		}
	}
}

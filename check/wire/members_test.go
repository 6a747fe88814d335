package wire

import (
	"fmt"
	"strings"
	"testing"
)

func TestMembers(t *testing.T) {
	var file struct {
		WeakKeys []struct {
			Key Digest
			Why string
		} `json:"weak_keys"`
		Files []struct {
			Genesis Genesis
			Valid   bool
			Why     string
		}
	}
	load(t, "members.json", &file)
	if len(file.WeakKeys) == 0 || len(file.Files) == 0 {
		t.Fatal("there are no cases")
	}
	for _, c := range file.WeakKeys {
		_, err := ReadGenesis(fmt.Sprintf("protocol_version = 10\ntest = true\nvenues = ['%x']", c.Key[:]))
		if err == nil || !strings.Contains(err.Error(), "weak key") {
			t.Errorf("a key that is %s: %v", c.Why, err)
		}
	}
	for _, c := range file.Files {
		if err := c.Genesis.CheckMembers(); (err == nil) != c.Valid {
			t.Errorf("%s: %v", c.Why, err)
		}
	}
}

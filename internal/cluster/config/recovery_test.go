package config

import (
	"reflect"
	"strings"
	"testing"
)

const recoveryText = `
[[recoveries]]
map_version = 2
shards = [{ name = "fra/1", replicas = ["fra-1", "fra-0", "fra-2"] }, { name = "lhr/0", replicas = ["lhr-0", "lhr-1", "lhr-2"] }]
`

func TestRecoveryIsSavedAndIrreversible(t *testing.T) {
	grown, _ := loadText(t, grownText)
	recovered, err := loadText(t, grownText+recoveryText)
	if err == nil {
		err = recovered.Save()
	}
	if err != nil {
		t.Fatal(err)
	}
	if reloaded, err := Load(recovered.Path); err != nil || !reflect.DeepEqual(reloaded, recovered) {
		t.Errorf("reloaded=%+v, err=%v, expected %+v", reloaded, err, recovered)
	}
	if forwardErr, backwardErr := CheckSuccessor(grown.Cluster, recovered.Cluster), CheckSuccessor(recovered.Cluster, grown.Cluster); forwardErr != nil || backwardErr == nil {
		t.Errorf("forwardErr=%v, backwardErr=%v", forwardErr, backwardErr)
	}
	for _, test := range []struct{ old, new, expected string }{
		{"fra/1", "fra/9", "is not a shard"},
		{`"fra-1"`, `"lhr-1"`, "not in the shard's site"},
		{`"fra-1"`, `"fra-0"`, "has 3 nodes on 2 hosts"},
		{"= 2", "= 1", "is not a version that has shard=lhr/0"},
		{`"fra-1", "fra-0"`, `"fra-0", "fra-1"`, "recoveries[0] cannot change"},
	} {
		next, err := loadText(t, grownText+strings.Replace(recoveryText, test.old, test.new, 1))
		if err == nil {
			err = CheckSuccessor(recovered.Cluster, next.Cluster)
		}
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("new=%s: err=%v, expected %q", test.new, err, test.expected)
		}
	}
}

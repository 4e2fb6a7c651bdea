package config

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/topology"
)

func TestCreationRecordIdentifiesOneAdditionOfOneCluster(t *testing.T) {
	const earlierRecoveryText = "\n[[recoveries]]\nmap_version = 1\nshards = [{ name = \"fra/1\", replicas = [\"fra-1\", \"fra-0\", \"fra-2\"] }]\n"
	grown, err := loadText(t, grownText)
	recovered, recoveredErr := loadText(t, grownText+"\n[[recoveries]]\nmap_version = 0\nshards = []\n"+recoveryText)
	addedAgain, addedErr := loadText(t, grownText+earlierRecoveryText)
	if err := errors.Join(err, recoveredErr, addedErr); err != nil {
		t.Fatal(err)
	}
	otherCluster, directory := *grown.Cluster, t.TempDir()
	otherCluster.ID += "-2"
	shard, _ := grown.Cluster.FindShard("lhr/0")
	if err := WriteCreationRecord(directory, grown.Cluster, shard); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		cluster    *topology.Cluster
		shard      topology.ShardID
		isExpected bool
	}{
		"same addition":            {grown.Cluster, shard, true},
		"after a recovery":         {recovered.Cluster, shard, true},
		"other shard":              {grown.Cluster, 0, false},
		"other cluster":            {&otherCluster, shard, false},
		"addition after a restore": {addedAgain.Cluster, shard, false},
	} {
		if path := FindCreationRecord(directory, test.cluster, test.shard); (path != "") != test.isExpected {
			t.Errorf("%s: got path=%q, expected a record=%t", name, path, test.isExpected)
		}
	}
}

func TestCommandRecordCoversShardsUpToItsMapVersion(t *testing.T) {
	grown, err := loadText(t, grownText)
	recordPath := filepath.Join(t.TempDir(), BootstrapRecordName)
	if err := errors.Join(err, WriteBootstrapRecord(recordPath, grown.Cluster.ID), WriteCreatedMapVersion(recordPath, 1)); err != nil {
		t.Fatal(err)
	}
	for _, shard := range grown.Cluster.ListShards() {
		path, mapVersion := FindCreationRecord(filepath.Dir(recordPath), grown.Cluster, shard), grown.Cluster.GetShardMapVersion(shard)
		if strings.HasPrefix(path, recordPath) != (mapVersion <= 1) {
			t.Errorf("got path=%q for mapVersion=%d, expected one only up to 1", path, mapVersion)
		}
	}
}

package config

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/escrowd/escrowd/internal/base/durable"
	"github.com/escrowd/escrowd/internal/cluster/topology"
)

const (
	pollInterval = time.Second
	// debounceInterval is how long a changed file must stay unchanged, because a prefix of it may be valid too.
	debounceInterval = 200 * time.Millisecond
)

// CheckSuccessor reports why next cannot replace previous in a running cluster. A successor may
// append nodes, shards, sites and recoveries, change addresses, and drain or remove nodes. Anything else would move ids away
// from their stored outcomes or pools from their origins, or renumber nodes.
func CheckSuccessor(previous, next *topology.Cluster) error {
	err := cmp.Or(
		requireUnchanged("cluster_id", previous.ID, next.ID),
		requireUnchanged("replicas", previous.ReplicaCount, next.ReplicaCount),
		requireUnchanged("the number of sites without map_version", previous.GetInitialSiteCount(), next.GetInitialSiteCount()),
		requireNoFewer("sites", len(previous.Sites), len(next.Sites)),
		checkRecoveriesSuccessor(previous.Recoveries, next.Recoveries),
	)
	for index := 0; err == nil && index < len(previous.Sites); index++ {
		err = checkSiteSuccessor(fmt.Sprintf("sites[%d]", index), &previous.Sites[index], &next.Sites[index])
	}
	return err
}

func checkSiteSuccessor(key string, previous, next *topology.Site) error {
	if len(next.Nodes) < len(previous.Nodes) {
		return fmt.Errorf("%s.nodes shrank from %d to %d entries; keep the entry and set removed=true", key, len(previous.Nodes), len(next.Nodes))
	}
	err := cmp.Or(
		requireUnchanged(key+".name", previous.Name, next.Name),
		requireUnchanged(key+".shards", previous.GetInitialShardCount(), next.GetInitialShardCount()),
		requireUnchanged(key+".map_version", int64(previous.MapVersion), int64(next.MapVersion)),
		checkAddedShardsSuccessor(key, previous, next),
		requireUnchanged(key+".brokers", previous.GetBrokerCount(), next.GetBrokerCount()),
	)
	for index := 0; err == nil && index < len(previous.Nodes); index++ {
		previousNode, nextNode := &previous.Nodes[index], &next.Nodes[index]
		nodeKey := fmt.Sprintf("%s.nodes[%d]", key, index)
		err = cmp.Or(
			requireUnchanged(nodeKey+".name", previousNode.Name, nextNode.Name),
			// Initial replicas are computed from the hosts.
			requireUnchanged(nodeKey+".host", previousNode.Host, nextNode.Host),
		)
		if err == nil && previousNode.IsRemoved() {
			err = requireUnchanged(nodeKey+".removed", true, nextNode.IsRemoved())
		}
	}
	return err
}

func requireUnchanged[Value comparable](key string, previous, next Value) error {
	if previous != next {
		return fmt.Errorf("%s cannot change from %#v to %#v", key, previous, next)
	}
	return nil
}

// Watch calls apply with each changed layout that the file holds, until ctx ends. A file that is
// invalid or not a legal successor is logged and ignored.
func (file *File) Watch(ctx context.Context, logger *slog.Logger, apply func(*topology.Cluster)) {
	current := file.Cluster
	WatchFiles(ctx, []string{file.Path}, func() error {
		next, err := Load(file.Path)
		if err == nil {
			err = CheckSuccessor(current, next.Cluster)
		}
		if err != nil {
			return err
		}
		if !reflect.DeepEqual(file.Security, next.Security) {
			logger.Warn("the changed security table takes effect at the next start", "file", file.Path)
		}
		if !reflect.DeepEqual(current, next.Cluster) {
			current = next.Cluster
			logger.Info("configuration reloaded", "file", file.Path)
			apply(current)
		}
		return nil
	}, func(err error) {
		logger.Error("configuration rejected; the previous one stays in force", "file", file.Path, "error", err)
	})
}

// WatchFiles calls reload whenever one of the files may have changed, until ctx ends. The first poll
// always calls it, which covers a change since the caller's own read. Polling, unlike inotify,
// follows replaced symbolic links and has no per-user limit.
//
// A failed reload is repeated at every poll, since its cause may lie outside the content: the file's
// owner, the descriptor limit or the time. reportError is called once per version of the files.
func WatchFiles(ctx context.Context, paths []string, reload func() error, reportError func(error)) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var previous []os.FileInfo
	var err error
	for waitForTimer(ctx, ticker.C) {
		current := statFiles(paths)
		hasChanged := !slices.EqualFunc(previous, current, isSameVersion)
		if !hasChanged && err == nil {
			continue
		}
		if !waitForTimer(ctx, time.After(debounceInterval)) || !slices.EqualFunc(current, statFiles(paths), isSameVersion) {
			continue
		}
		previous = current
		if err = reload(); err != nil && hasChanged {
			reportError(err)
		}
		if hasChanged {
			syncCopiedFiles(paths)
		}
	}
}

// syncCopiedFiles keeps a power loss from reverting what has been loaded, because scp and rsync sync nothing. It ignores errors,
// since the files may be on a read-only file system.
func syncCopiedFiles(paths []string) {
	for _, path := range paths {
		_ = errors.Join(durable.SyncPath(path), durable.SyncPath(filepath.Dir(resolveLinks(path))))
	}
}

// waitForTimer reports false if ctx ends first.
func waitForTimer(ctx context.Context, timer <-chan time.Time) bool {
	select {
	case <-ctx.Done():
		return false
	case <-timer:
		return true
	}
}

func statFiles(paths []string) []os.FileInfo {
	versions := make([]os.FileInfo, len(paths))
	for index, path := range paths {
		versions[index], _ = os.Stat(path) // The reload reports an unreadable file.
	}
	return versions
}

func isSameVersion(first, second os.FileInfo) bool {
	if first == nil || second == nil {
		return first == second
	}
	return os.SameFile(first, second) && first.ModTime().Equal(second.ModTime()) &&
		first.Size() == second.Size() && first.Mode() == second.Mode()
}

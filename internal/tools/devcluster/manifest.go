package devcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const manifestFileName = "manifest.json"

// Manifest is the content of manifest.json, which exists from the moment that every node is ready
// until the cluster stops.
type Manifest struct {
	Sites []ManifestSite `json:"sites"`
}

// ManifestSite lists the nodes of one site.
type ManifestSite struct {
	Name  string         `json:"name"`
	Nodes []ManifestNode `json:"nodes"`
}

// ManifestNode describes one node.
type ManifestNode struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	// PID keeps its last value while the node is down: kill(2) would read 0 as the caller's own group.
	PID           int    `json:"pid"`
	Running       bool   `json:"running"`
	DataDirectory string `json:"data_dir"`
}

// ReadManifest reads the manifest of the cluster that runs in directory.
func ReadManifest(directory string) (Manifest, error) {
	var manifest Manifest
	path := filepath.Join(directory, manifestFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return manifest, fmt.Errorf("no dev cluster is ready in %s: %w", directory, err)
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return manifest, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

// GetManifest returns the current manifest.
func (cluster *Cluster) GetManifest() Manifest {
	var manifest Manifest
	for _, site := range cluster.GetLayout().Sites {
		manifest.Sites = append(manifest.Sites, ManifestSite{Name: site.Name})
	}
	for _, node := range cluster.nodes {
		site, process := &manifest.Sites[node.id.GetSiteIndex()], node.process.Load()
		site.Nodes = append(site.Nodes, ManifestNode{
			Name:          node.name,
			URL:           node.url,
			PID:           process.handle.Pid,
			Running:       process.isRunning(),
			DataDirectory: node.dataDirectory,
		})
	}
	return manifest
}

func (cluster *Cluster) publishManifest() error {
	cluster.manifestMutex.Lock()
	cluster.isManifestPublished = true
	cluster.manifestMutex.Unlock()
	return cluster.updateManifest()
}

func (cluster *Cluster) updateManifest() error {
	cluster.manifestMutex.Lock()
	defer cluster.manifestMutex.Unlock()
	if !cluster.isManifestPublished {
		return nil
	}
	content, err := json.MarshalIndent(cluster.GetManifest(), "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(cluster.directory, manifestFileName), append(content, '\n'), 0o644)
}

func (cluster *Cluster) withdrawManifest() {
	cluster.manifestMutex.Lock()
	defer cluster.manifestMutex.Unlock()
	cluster.isManifestPublished = false
	_ = os.Remove(filepath.Join(cluster.directory, manifestFileName)) // It usually does not exist.
}

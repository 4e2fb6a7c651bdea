// Package emulation adds delay and cuts to the connections of a dev cluster.
//
// The state of every link is one small file that all processes of the cluster map into memory. A
// change is therefore in force for every node, running or not, as soon as it is stored, and no node
// listens for fault commands.
package emulation

import (
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// link is one direction between two sites, or the network inside one site.
type link struct {
	delayNanos atomic.Int64
	isCut      atomic.Bool
}

const linkSize = int(unsafe.Sizeof(link{}))

// Table is the shared state of all links. Sites are identified by index. The mapping lasts until the
// process exits, so a Table is never closed and is safe for concurrent use.
type Table struct {
	siteCount int
	links     []link
}

// Create opens the table at path for siteCount sites. The links of a new table have no delay.
func Create(path string, siteCount int) (*Table, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := file.Truncate(int64(siteCount * siteCount * linkSize)); err != nil {
		return nil, err
	}
	return Open(path)
}

// Open maps an existing table.
func Open(path string) (*Table, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := int(info.Size())
	siteCount := int(math.Sqrt(float64(size / linkSize)))
	if siteCount == 0 || siteCount*siteCount*linkSize != size {
		return nil, fmt.Errorf("%s is not a link table: size=%d", path, size)
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return &Table{siteCount: siteCount, links: unsafe.Slice((*link)(unsafe.Pointer(&memory[0])), siteCount*siteCount)}, nil
}

func (table *Table) getLink(fromSite, toSite int) *link {
	if max(fromSite, toSite) >= table.siteCount { // The configuration has gained a site that the table lacks.
		return &link{}
	}
	return &table.links[fromSite*table.siteCount+toSite]
}

func (table *Table) getDelay(fromSite, toSite int) time.Duration {
	return time.Duration(table.getLink(fromSite, toSite).delayNanos.Load())
}

// IsCut reports whether traffic from fromSite to toSite is blocked.
func (table *Table) IsCut(fromSite, toSite int) bool {
	return table.getLink(fromSite, toSite).isCut.Load()
}

// SetCut blocks or restores one direction.
func (table *Table) SetCut(fromSite, toSite int, isCut bool) {
	table.getLink(fromSite, toSite).isCut.Store(isCut)
}

// HealAll restores every link. Delays stay.
func (table *Table) HealAll() {
	for index := range table.links {
		table.links[index].isCut.Store(false)
	}
}

// GetRoundTrip returns the emulated round trip between two sites.
func (table *Table) GetRoundTrip(siteA, siteB int) time.Duration {
	return table.getDelay(siteA, siteB) + table.getDelay(siteB, siteA)
}

// SetRoundTrip gives each direction between two sites half of roundTrip.
func (table *Table) SetRoundTrip(siteA, siteB int, roundTrip time.Duration) {
	table.getLink(siteA, siteB).delayNanos.Store(int64(roundTrip / 2))
	table.getLink(siteB, siteA).delayNanos.Store(int64(roundTrip / 2))
}

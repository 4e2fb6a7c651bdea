package disk

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

const (
	sectorSize      = 512
	sectorsPerBlock = BlockSize / sectorSize
)

// A sector is immutable, so that durable state and clones can share it.
type sector [sectorSize]byte

var zeroSector = new(sector)

// content is one version of a file. Bytes at or after size are zero.
type content struct {
	sectors []*sector
	size    int64
}

func (c *content) clone() content { return content{slices.Clone(c.sectors), c.size} }

func (c *content) getSector(index int) *sector {
	if index >= len(c.sectors) {
		return zeroSector
	}
	return c.sectors[index]
}

// setSector ignores an index beyond the end of the file.
func (c *content) setSector(index int, value *sector) {
	if index < len(c.sectors) {
		c.sectors[index] = value
	}
}

func (c *content) resize(size int64) {
	if size < c.size {
		c.writeSector(zeroSector[size%sectorSize:], size)
	}
	sectorCount := int((size + sectorSize - 1) / sectorSize)
	for len(c.sectors) < sectorCount {
		c.sectors = append(c.sectors, zeroSector)
	}
	c.sectors, c.size = c.sectors[:sectorCount], size
}

func (c *content) readAt(buffer []byte, offset int64) (count int) {
	buffer = buffer[:min(int64(len(buffer)), max(0, c.size-offset))]
	for count < len(buffer) {
		position := offset + int64(count)
		count += copy(buffer[count:], c.sectors[position/sectorSize][position%sectorSize:])
	}
	return count
}

// writeSector writes the part of data that falls in the sector of offset, and
// returns its length. Unchanged and all-zero sectors allocate nothing.
func (c *content) writeSector(data []byte, offset int64) int {
	index, start := int(offset/sectorSize), int(offset%sectorSize)
	data = data[:min(len(data), sectorSize-start)]
	switch old := c.getSector(index); {
	case bytes.HasPrefix(old[start:], data):
	case bytes.Equal(data, zeroSector[:]):
		c.setSector(index, zeroSector)
	default:
		updated := *old
		copy(updated[start:], data)
		c.setSector(index, &updated)
	}
	return len(data)
}

// garbleBlock replaces the part of a block that is inside the file with zeros or random bytes.
func (c *content) garbleBlock(blockIndex int, random *rand.Rand) {
	var garbage sector
	if random.IntN(2) == 0 {
		for index := range garbage {
			garbage[index] = byte(random.Uint32())
		}
	}
	start := int64(blockIndex) * BlockSize
	for offset := start; offset < min(start+BlockSize, c.size); offset += sectorSize {
		c.writeSector(garbage[:min(sectorSize, c.size-offset)], offset)
	}
}

// inode is a file of a MemoryFS.
type inode struct {
	current, durable content
	dirtySectors     []int // in order of writing, with duplicates
	badOffsets       []int64
}

func (n *inode) coversBadOffset(offset int64, size int) bool {
	return slices.ContainsFunc(n.badOffsets, func(bad int64) bool { return bad >= offset && bad < offset+int64(size) })
}

func (n *inode) writeAt(data []byte, offset int64) {
	for len(data) > 0 {
		n.current.resize(max(n.current.size, offset+int64(len(data))))
		n.dirtySectors = append(n.dirtySectors, int(offset/sectorSize))
		count := n.current.writeSector(data, offset)
		data, offset = data[count:], offset+int64(count)
	}
}

func (n *inode) truncate(size int64) {
	for index := int(size / sectorSize); index < len(n.current.sectors); index++ {
		n.dirtySectors = append(n.dirtySectors, index)
	}
	n.current.resize(size)
}

func (n *inode) sync() {
	n.durable.resize(n.current.size)
	for _, index := range n.dirtySectors {
		n.durable.setSector(index, n.current.getSector(index))
	}
	n.dirtySectors = n.dirtySectors[:0]
}

func (n *inode) crash(random *rand.Rand) {
	low, high := min(n.durable.size, n.current.size), max(n.durable.size, n.current.size)
	size := [...]int64{low, high, low + random.Int64N(high-low+1)}[random.IntN(3)]
	n.durable.resize(high)
	// One probability per file makes "all lost" and "all kept" common outcomes.
	keepProbability := [...]float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	for _, index := range n.dirtySectors {
		if written := n.current.getSector(index); random.Float64() < keepProbability {
			n.durable.setSector(index, written)
		} else if random.Float64() < keepProbability {
			n.durable.writeSector(written[:random.IntN(sectorSize)], int64(index)*sectorSize)
		}
	}
	// A device programs whole blocks, so an interrupted write also destroys the durable bytes in them.
	garbleProbability := [...]float64{0, 0, 0.2, 1}[random.IntN(4)]
	for _, blockIndex := range n.listDirtyBlocks() {
		if random.Float64() < garbleProbability {
			n.durable.garbleBlock(blockIndex, random)
		}
	}
	n.durable.resize(size)
	n.current, n.dirtySectors = n.durable.clone(), nil
}

func (n *inode) listDirtyBlocks() (blockIndexes []int) {
	for _, index := range n.dirtySectors {
		blockIndexes = append(blockIndexes, index/sectorsPerBlock)
	}
	slices.Sort(blockIndexes)
	return slices.Compact(blockIndexes)
}

func (n *inode) flipBit(offset int64, bit int) {
	for _, version := range []*content{&n.current, &n.durable} {
		var value [1]byte
		if version.readAt(value[:], offset) == 1 {
			value[0] ^= 1 << bit
			version.writeSector(value[:], offset)
		}
	}
}

func (n *inode) flipRandomBit(random *rand.Rand) bool {
	for _, index := range random.Perm(len(n.current.sectors)) {
		if *n.current.sectors[index] != *zeroSector {
			start := int64(index) * sectorSize
			n.flipBit(start+random.Int64N(min(sectorSize, n.current.size-start)), random.IntN(8))
			return true
		}
	}
	return false
}

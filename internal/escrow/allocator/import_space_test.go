package allocator

import (
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
)

func TestImportWaitsAtTheHighestSpaceLevel(t *testing.T) {
	shard := newSingleShard(t)
	for _, level := range []protocol.SpaceLevel{protocol.SpaceRefusesIDs, protocol.SpaceRefusesCompletions} {
		for _, isDryRun := range []bool{false, true} {
			shard.spaceLevel = level
			var report protocol.RecoveryReport
			request := protocol.RecoveryRequest{Step: protocol.RecoveryStepImport, IsDryRun: isDryRun}
			if err := shard.allocator.settler.applyImports(&request, &report); err != nil {
				t.Fatal(err)
			}
			if expected := level == protocol.SpaceRefusesCompletions && !isDryRun; strings.Contains(report.Problem, "disk") != expected || report.IsFinal {
				t.Errorf("level=%d isDryRun=%t has problem=%q isFinal=%t", level, isDryRun, report.Problem, report.IsFinal)
			}
		}
	}
}

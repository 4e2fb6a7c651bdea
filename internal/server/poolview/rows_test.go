package poolview

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/escrowd/escrowd/internal/cluster/protocol"
	"github.com/escrowd/escrowd/internal/testing/fakeclock"
)

// The long names make a pass take several pages, between which the source changes. Each reading has the age of its page.
func TestCopyHasEveryChangeFromBeforeItsReading(t *testing.T) {
	random, startedAt, follower := rand.New(rand.NewPCG(1, 2)), time.Now(), NewFollower(nil)
	original, from := &rowCopier{rows: &rowSet{}}, follower.sources[0]
	// A row's counters are the step of its last change. Its limit is that of the last change of its settings.
	limits, prefix := map[string][]int64{}, strings.Repeat("a", maxPageBytes/100)
	changedSteps, passCount := map[string][]int64{}, 0
	for step := range int64(60) {
		for range random.IntN(1 + 400>>random.IntN(8)) {
			pool := fmt.Sprint(random.IntN(100+10*int(step)), prefix)
			index := original.findOrAddRow([]byte(pool))
			original.putFigures(&source{}, index, &protocol.PoolFigures{Limit: step, Allocated: step}, random.IntN(2) == 0)
			changedSteps[pool], limits[pool] = append(changedSteps[pool], step), append(limits[pool], original.rows.getRow(index).figures.Limit)
		}
		page := &protocol.ChangePage{Next: from.position, Sites: []protocol.SiteCoverage{{IsComplete: true}}}
		page.Next.Epoch = 1
		if original.rows.addChanges(page); page.HasMore {
			passCount++
		}
		if err := follower.applyPage(from, page, startedAt.Add(time.Duration(step))); err != nil {
			t.Fatal(err)
		}
		for pool, steps := range changedSteps {
			copied := follower.findFigures(pool)
			for index, changedStep := range steps {
				isMissing := copied.Allocated < changedStep && !from.coverage.getCompleteTime().Before(startedAt.Add(time.Duration(changedStep)))
				isLastOfStep := index == len(steps)-1 || steps[index+1] > changedStep
				if isMissing || isLastOfStep && copied.Allocated == changedStep && copied.Limit != limits[pool][index] {
					t.Fatalf("step=%d: got allocated=%d and limit=%d after steps=%v with limits=%v", step, copied.Allocated, copied.Limit, steps, limits[pool])
				}
			}
		}
	}
	if age := startedAt.Add(60).Sub(from.coverage.getCompleteTime()); passCount == 0 || age > 10 {
		t.Errorf("got %d unfinished pages, and an age of %d steps", passCount, age)
	}
}

func TestMalformedPageRestartsTheSnapshot(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		fetchCatalog, snapshotCount := makeCatalogSource(1, "show", nil), 0
		table := NewFollower(func(since protocol.ChangePosition) *protocol.ChangePage {
			page := fetchCatalog(since)
			if since.Epoch == 0 {
				snapshotCount++
			} else if snapshotCount == 1 {
				page.AppendRow(1, false, &protocol.PoolFigures{})
			}
			return page
		})
		table.waitForReading(GetOldestCompleteTime(), time.Now().Add(time.Second))
		status, _ := table.GetPool("show000000", GetOldestCompleteTime())
		if time.Sleep(3 * idleTimeout); !status.Complete || snapshotCount != 2 {
			t.Errorf("got status=%+v after snapshotCount=%d, expected 2", status, snapshotCount)
		}
	})
}

func TestUpkeepRunsOneTurnAtATimeAndPausesAsLong(t *testing.T) {
	const turnCount, turnDuration = 8, minUpkeepPause
	var gate upkeepGate
	var turns sync.WaitGroup
	var runningCount atomic.Int64
	startedAt := time.Now()
	for range turnCount {
		turns.Go(func() {
			gate.runTurn(func() {
				defer runningCount.Add(-1)
				if runningCount.Add(1) > 1 {
					t.Error("two turns overlap")
				}
				time.Sleep(turnDuration)
			})
		})
	}
	if turns.Wait(); time.Since(startedAt) < (2*turnCount-1)*turnDuration {
		t.Errorf("turnCount=%d of duration=%s took only %s", turnCount, turnDuration, time.Since(startedAt))
	}
}

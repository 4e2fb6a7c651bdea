package bench

import (
	"testing"

	"github.com/escrowd/escrowd/internal/tools/workload"
)

func TestWorstGoodputIgnoresPartialSeconds(t *testing.T) {
	actual := findWorstSeconds([]SecondReport{
		{RequestCount: 50, AnswerCount: 50, Ordinary: Waits{P99: 3}},
		{RequestCount: 200, AnswerCount: 80, Ordinary: Waits{P99: 5}},
		{RequestCount: 10, AnswerCount: 1, Ordinary: Waits{P99: 9}},
	}, []workload.Range{{0, 2.5}})
	if expected := (WorstSecondsReport{OrdinaryP99: 9, OrdinaryP99Second: 2, Goodput: 50, GoodputPercent: 40, GoodputPercentSecond: 1}); actual != expected {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}

package main

import (
	"sync"
	"testing"
)

func TestValue(t *testing.T) {
	if value := getValue(); value != 1 {
		t.Errorf("value=%d, expected 1", value)
	}
}

func TestWithoutAssertion(*testing.T) {
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for range 1000 {
				getValue()
			}
		})
	}
	group.Wait()
}

func TestFailing(t *testing.T) { t.Fail() }

func TestSkipped(t *testing.T) { t.SkipNow() }

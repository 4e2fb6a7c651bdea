package knownbug

import (
	"errors"
	"testing"
)

func TestExpectedFailurePasses(t *testing.T) {
	t.Run("in a (subtest)", func(t *testing.T) {
		ExpectFailure(t, "sold=11", func(t *testing.T) { t.Fatal("sold=11, expected 10") })
	})
}

func TestFixedBugFailsItsTest(t *testing.T) {
	if checkFailure(nil, "sold=11", "sold=11") == nil {
		t.Error("a body that passed was accepted")
	}
}

func TestOtherFailureFailsItsTest(t *testing.T) {
	if checkFailure(errors.New("exit status 1"), "address in use", "sold=11") == nil {
		t.Error("a failure without the symptom was accepted")
	}
}

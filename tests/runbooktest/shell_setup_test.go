//go:build runbook

package runbooktest

import "testing"

func TestListOfASiteOmitsSitesThatExtendItsName(t *testing.T) {
	f := newFixture(t)
	f.requireResult(f.runAsOperator(`escrowd init --dir other us=a,b,c us-west=d,e,f us-1=g,h,i >/dev/null; cd other; echo "[" $(list_nodes us) "]"; list_nodes | wc -l`),
		0, "[ us-0 us-1 us-2 ] 9")
}

package poolcsv

import (
	"strings"
	"testing"
)

func TestMisnamedParentColumnIsRejected(t *testing.T) {
	for _, column := range []string{"Parent pool", "parent_name", "Parent ID", "Parents"} {
		content := "name,limit," + column + "\nvenue,100,\nfloor,100,venue\n"
		if _, err := ReadTable(strings.NewReader(content), Options{}); err == nil || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("column=%q: error=%v, expected one for line 3", column, err)
		}
		if _, err := ReadTable(strings.NewReader(content), Options{IgnoredColumns: []string{column}}); err != nil {
			t.Errorf("column=%q is ignored explicitly: %v", column, err)
		}
	}
	for _, content := range []string{"name,limit,Parental advisory\nfloor,100,yes\n", "name,limit,parent,Parent name\nfloor,100,venue,Arena\n"} {
		if _, err := ReadTable(strings.NewReader(content), Options{}); err != nil {
			t.Errorf("content=%q: %v", content, err)
		}
	}
}

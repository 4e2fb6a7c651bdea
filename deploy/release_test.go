package deploy

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/escrowd/escrowd/internal/testing/longtest"
)

func TestArchiveHasTheFilesThatTheDocsName(t *testing.T) {
	longtest.SkipByDefault(t)
	outputDirectory, name := t.TempDir(), "escrowd-v0-"+runtime.GOOS+"-"+runtime.GOARCH
	t.Setenv("OUTPUT_DIRECTORY", outputDirectory)
	t.Setenv("PLATFORMS", runtime.GOOS+"/"+runtime.GOARCH)
	if output, err := exec.Command("./release.sh", "v0").CombinedOutput(); err != nil {
		t.Fatalf("error=%v output=%s", err, output)
	}
	listing, err := exec.Command("tar", "-tzf", filepath.Join(outputDirectory, name+".tar.gz")).Output()
	for _, path := range []string{"escrowd", "escrowd@.service", "CHANGELOG.md", "deploy/alerts.yml", "deploy/haproxy.cfg", "deploy/nginx.conf"} {
		if !strings.Contains(string(listing), name+"/"+path+"\n") {
			t.Errorf("the archive lacks path=%s: error=%v", path, err)
		}
	}
}

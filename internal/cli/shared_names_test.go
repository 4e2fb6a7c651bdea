package cli

import "testing"

func checkCertificateNames(t *testing.T, nodeName string, names ...string) {
	t.Helper()
	certificate, err := openNodeCredentials(t, nodeName).GetServerConfig().GetCertificate(nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if err := certificate.Leaf.VerifyHostname(name); err != nil {
			t.Errorf("node=%s: %v", nodeName, err)
		}
	}
}

func TestSharedNamesSurviveRenewals(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . --shared-name escrowd.example.com --shared-name 192.0.2.1 fra=a,b,c", false, "")
	checkCertificateNames(t, "fra-1", "b", "escrowd.example.com", "192.0.2.1")
	checkCommandLine(t, "cert issue --shared-name 2001:db8::1,escrowd.example.com fra-0", false, "Updated cluster.toml")
	checkCommandLine(t, "cert issue", false, "")
	checkCommandLine(t, "node add fra d", false, "")
	for _, nodeName := range []string{"fra-0", "fra-2", "fra-3"} {
		checkCertificateNames(t, nodeName, "escrowd.example.com", "192.0.2.1", "2001:db8::1")
	}
}

func TestInvalidSharedNameChangesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	checkCommandLine(t, "init --dir . fra=a,b,c", false, "")
	expiry := openNodeCredentials(t, "fra-0").GetCertificateExpiry()
	for _, name := range []string{"fra-1.NODE.escrowd.internal", "*.example.com", "example.com:443", "https://example.com", "a..b", "0.0.0.0"} {
		checkCommandLine(t, "init --dir other fra=a,b,c --shared-name "+name, true, name)
		checkCommandLine(t, "cert issue --validity 1h --shared-name "+name, true, name)
	}
	if !openNodeCredentials(t, "fra-0").GetCertificateExpiry().Equal(expiry) {
		t.Error("a rejected command replaced the certificate of fra-0")
	}
}

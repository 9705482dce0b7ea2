package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"go.yaml.in/yaml/v3"
)

// `kubectl delete -k` deletes every object that the kustomization names.
func TestTheKustomizationNamesNothingThatHoldsData(t *testing.T) {
	read := func(name string) []byte {
		text, err := os.ReadFile(filepath.Join("../../deploy/kubernetes", name))
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	var kustomization struct{ Resources []string }
	if err := yaml.Unmarshal(read("kustomization.yaml"), &kustomization); err != nil || len(kustomization.Resources) == 0 {
		t.Fatalf("the kustomization has the resources %v: %v", kustomization.Resources, err)
	}
	holdsData := regexp.MustCompile(`(?m)^kind: (PersistentVolume|Namespace).*|whenDeleted: Delete`)
	for _, name := range kustomization.Resources {
		if found := holdsData.Find(read(name)); found != nil {
			t.Errorf("%s has %q", name, found)
		}
	}
}

package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOverlappingWritersLeaveOneWholeFile(t *testing.T) {
	p, dir := &program{stderr: io.Discard}, t.TempDir()
	path := filepath.Join(dir, "nightly.backup")
	replace := func(write func(*os.File) error) error {
		release, err := reserve(path+".next.lock", path+".next", path)
		if err != nil {
			return err
		}
		defer release()
		return p.replaceFile(path, path+".next", write)
	}
	expect := func(want string) {
		t.Helper()
		got, err := os.ReadFile(path)
		if names, _ := os.ReadDir(dir); err != nil || string(got) != want || len(names) != 1 {
			t.Fatalf("the file holds %q (%v) among %v, want %q alone", got, err, names, want)
		}
	}
	if err := os.WriteFile(path+".next", []byte("what a killed run left behind"), 0o644); err != nil {
		t.Fatal(err)
	}
	err := replace(func(first *os.File) error {
		second := replace(func(f *os.File) error { _, err := f.WriteString("second"); return err })
		if !strings.Contains(fmt.Sprint(second), "another process is writing") {
			t.Errorf("a second writer was told %v", second)
		}
		_, err := first.WriteString("first")
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	expect("first")
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("its mode is %v", info.Mode())
	}
	if err := replace(func(*os.File) error { return io.ErrUnexpectedEOF }); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a writer that failed was told %v", err)
	}
	expect("first")

	unreserved, err := claimFile(path + ".next") // As a build of version 8 does.
	if err != nil {
		t.Fatal(err)
	}
	defer unreserved.Close()
	if err := replace(func(*os.File) error { return nil }); !strings.Contains(fmt.Sprint(err), "another process is writing") {
		t.Errorf("beside a file that is being written, a writer was told %v", err)
	}
}

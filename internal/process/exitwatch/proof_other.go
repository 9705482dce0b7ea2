//go:build !linux

package exitwatch

import (
	"errors"
	"os"
)

func openSelf() (*os.File, error) { return nil, errors.ErrUnsupported }
func lifeline() (*os.File, error) { return nil, errors.ErrUnsupported }
func closeStrays() error          { return errors.ErrUnsupported }
func awaitExit(int) error         { return errors.ErrUnsupported }
func awaitHangup(int) error       { return errors.ErrUnsupported }

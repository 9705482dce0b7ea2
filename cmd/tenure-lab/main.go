// Tenure-lab puts Tenure under a fleet's load and real faults, and judges every answer.
package main

import (
	"os"

	"tenure/verify/lab"
	"tenure/verify/lab/driver"
)

func main() { os.Exit(lab.Main(os.Args[1:], driver.Tenure)) }

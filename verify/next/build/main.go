// Build writes bin/tenure-next. Run it from the root of the repository, as `make next` does.
package main

import (
	"log"

	"tenure/verify/next"
)

func main() {
	if err := next.Build(".", "bin/tenure-next"); err != nil {
		log.Fatal(err)
	}
}

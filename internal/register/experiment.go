package register

import "os"

var xInline = os.Getenv("X_NOINLINE") == ""

package maskstore

import "os"

var xCopy = os.Getenv("X_COPY") != ""

version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, forbidigo, gocritic, intrange, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars]
  settings:
    forbidigo:
      forbid:
        - pattern: ^context\.Cause$
          msg: use ctx.Err(), because a cause may wrap another call's outcome; see internal/util/sentinel
  exclusions:
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path: ^(cmd|comparison|test|internal/(admin|clinical|devcluster|harness))/
formatters:
  enable: [gofmt, goimports]

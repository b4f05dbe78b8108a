version: "2"
run:
  allow-parallel-runners: true
formatters:
  enable: [gofumpt]
  settings:
    gofumpt:
      module-path: coastpic
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - funlen
    - gocognit
    - intrange
    - modernize
    - nolintlint
    - revive
    - usestdlibvars
    - wastedassign
  settings:
    errcheck:
      exclude-functions:
        - (*github.com/schollz/progressbar/v3.ProgressBar).Finish
    funlen:
      lines: 70
      statements: 50
    gocognit:
      min-complexity: 30
    modernize:
      disable: [slicesbackward] # an iterator keeps a hot function from being inlined
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [std-error-handling]
    paths: [node_modules]
    rules:
      - path: _test\.go
        linters: [funlen, gocognit]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0

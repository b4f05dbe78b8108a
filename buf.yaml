version: v2
modules:
  - path: api
lint:
  use:
    - STANDARD
  except:
    # The .proto files stay beside the Go package that implements them.
    - PACKAGE_DIRECTORY_MATCH

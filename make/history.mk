.PHONY: check-duckdb bench-history s3-server

DUCKDB := .tools/duckdb
VERSITYGW := .tools/versitygw-v1.12.0

check-duckdb: build $(DUCKDB)/ready ## Read a cluster's history with DuckDB (needs Python 3)
	$(DUCKDB)/bin/pytest -q -s -p no:cacheprovider checks/duckdb

bench-history: ## Measure the size of the full coast's history, and the time to fetch from it
	go test -run '^$$' -bench . -benchtime 1x -cpu 4 ./internal/cluster/archive/...

$(DUCKDB)/ready: checks/duckdb/requirements.txt
	python3 -m venv $(DUCKDB)
	$(DUCKDB)/bin/pip install --quiet -r $<
	touch $@

# The tests of the store start this S3 server. It is built before them, so that no test on real time runs beside the compiler.
test-go-clocked: $(VERSITYGW)

s3-server: $(VERSITYGW)
	@echo "$(CURDIR)/$<"

# Two runs of make may build it at once, so each has a folder of its own. A download that fails is tried again.
.tools/versitygw-%:
	own="$(CURDIR)/.tools/building-$$$$" && for try in 1 2 3; do \
		GOBIN="$$own" CGO_ENABLED=0 go install github.com/versity/versitygw/cmd/versitygw@$* && break; \
	done && mv "$$own/versitygw" $@ && rmdir "$$own"

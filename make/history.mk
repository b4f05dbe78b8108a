.PHONY: check-duckdb bench-history

DUCKDB := .tools/duckdb

check-duckdb: build $(DUCKDB)/ready ## Read a cluster's history with DuckDB (needs Python 3)
	$(DUCKDB)/bin/pytest -q -s -p no:cacheprovider checks/duckdb

bench-history: ## Measure the size of the full coast's history, and the time to fetch from it
	go test -run '^$$' -bench . -benchtime 1x -cpu 4 ./internal/cluster/archive/...

$(DUCKDB)/ready: checks/duckdb/requirements.txt
	python3 -m venv $(DUCKDB)
	$(DUCKDB)/bin/pip install --quiet -r $<
	touch $@

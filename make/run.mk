.PHONY: run bench-coast

run: build ## Run three nodes and a simulated coast, until Ctrl-C
	@exec bin/coastpic demo

# Later versions are held against this command's figures in journal/baseline.md, so its load must not change.
# The data goes under out/ because a temporary folder may be in memory, where syncing is free.
CORES_PER_NODE ?= 0
bench-coast: build ## Measure three nodes under the full coast for a minute (CORES_PER_NODE=4 pins them)
	bin/coastpic bench --scenario coast --seed 1 --seconds 75 --warm-up 15 --consoles 10,100,290 \
		--in out --cores-per-node $(CORES_PER_NODE) $(BENCH_FLAGS)

.PHONY: run bench bench-coast

run: build ## Run three nodes and a simulated coast, until Ctrl-C
	@exec bin/coastpic demo

# Later versions are held against this command's figures in journal/baseline.md, so its load must not change.
# The data goes under out/ because a temporary folder may be in memory, where syncing is free.
CORES_PER_NODE ?= 0
bench-coast: build ## Measure three nodes under the full coast for a minute (CORES_PER_NODE=4 pins them)
	bin/coastpic bench --scenario coast --seed 1 --seconds 75 --warm-up 15 --consoles 10,100,290 \
		--in out --cores-per-node $(CORES_PER_NODE) $(BENCH_FLAGS)

# Stone Soup needs Python, and the rest is worth having without it.
bench: build ## Measure speed, cost and accuracy, with plots in out/bench (AGAINST=baseline times that commit in turn)
	@rm -rf out/bench && mkdir -p out/bench/against
	$(if $(AGAINST),git archive $(AGAINST) | tar -x -C out/bench/against && cd out/bench/against && CGO_ENABLED=0 go build -o ../$(notdir $(AGAINST)) ./cmd/coastpic)
	@rm -r out/bench/against
	-@$(MAKE) --no-print-directory bench-peers 2>&1 | tee out/bench/peers.txt
	bin/coastpic bench all --out out/bench --peers out/bench/peers.txt $(if $(AGAINST),--against out/bench/$(notdir $(AGAINST))) $(BENCH_FLAGS)

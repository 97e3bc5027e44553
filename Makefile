.PHONY: run build test test-all test-defects test-rdma lint fuzz coverage benchmarks plots dist format clean test-packages
.DEFAULT_GOAL := build

# For another pod than the usual one: make run ARGS="--servers 8 --shards 1000"
run: build
	@exec build/bin/tenure up $(ARGS)

build:
	@tools/install-packages tools/packages.txt
	@cmake --preset release >/dev/null
	@cmake --build --preset release --target programs

# docs/testing.md says what these run.
CORES := $(shell nproc)
SANITIZERS = $(shell [ $(CORES) -ge 16 ] && echo some || echo none)
FUZZ_SECONDS = 300
# Make's own default for this variable is `lint`.
LINT =

test: test-packages
	@tools/test $(SANITIZERS) $(if $(LINT),--lint)

test-all:
	@$(MAKE) --no-print-directory test SANITIZERS=all LINT=yes

# The bugs that are still open. Each test is expected to fail: tests/defects/README.md.
test-defects: test-packages build
	@cmake --build --preset release
	@tools/test-defects --all

# Checks what the protocol takes from a card, on Soft-RoCE in a virtual machine: docs/fabric.md.
test-rdma:
	@tools/install-packages tools/packages.txt tools/rdma-packages.txt
	@cmake --preset release >/dev/null
	@cmake --build --preset release --target check-card
	@tools/on-soft-roce build/tests/rdma/check-card
	@echo "With a planted bug:"; tools/on-soft-roce build/tests/rdma/check-card --never-revoke; [ $$? = 1 ]

lint: test-packages build
	@tools/lint

fuzz: test-packages
	@cmake --preset fuzz >/dev/null
	@cmake --build --preset fuzz
	@tools/fuzz $(FUZZ_SECONDS)

coverage: test-packages
	@tools/coverage

benchmarks: test-packages
	@cmake --preset release >/dev/null
	@cmake --build --preset release --target benchmarks

# Draws Tenure beside etcd again from journal/reports.
plots:
	@tools/install-packages tools/plot-packages.txt
	@tools/plot-sweep

test-packages:
	@tools/install-packages tools/packages.txt tools/test-packages.txt examples/block-device/packages.txt

dist: build
	@echo python3 | tools/install-packages
	@tools/make-dist build/bin build/dist

format: test-packages
	@tools/lint --reformat

clean:
	rm -rf build

.PHONY: run build test test-all lint fuzz benchmarks dist format clean test-packages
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

test: test-packages build
	@tools/test $(SANITIZERS)

test-all: lint
	@$(MAKE) --no-print-directory test SANITIZERS=all

lint: test-packages build
	@tools/lint

fuzz: test-packages
	@cmake --preset fuzz >/dev/null
	@cmake --build --preset fuzz
	@tools/fuzz $(FUZZ_SECONDS)

benchmarks: test-packages
	@cmake --preset release >/dev/null
	@cmake --build --preset release --target benchmarks

test-packages:
	@tools/install-packages tools/packages.txt tools/test-packages.txt

dist: build
	@tools/make-dist build/bin build/dist

format: test-packages
	@tools/lint --reformat

clean:
	rm -rf build

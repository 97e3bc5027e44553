.PHONY: run build test dist format clean
.DEFAULT_GOAL := build

# For another pod than the usual one: make run ARGS="--servers 8 --shards 1000"
run: build
	@exec build/bin/tenure up $(ARGS)

build:
	@tools/install-packages tools/packages.txt
	@cmake --preset release >/dev/null
	@cmake --build --preset release --target programs

test:
	@tools/install-packages tools/packages.txt tools/test-packages.txt
	@cmake --preset release >/dev/null
	@cmake --build --preset release
	@ctest --preset release -j $$(nproc)

dist: build
	@tools/make-dist build/bin build/dist

format:
	@git ls-files '*.h' '*.cc' | xargs clang-format -i

clean:
	rm -rf build

.PHONY: build test format clean

build:
	@tools/install-packages tools/packages.txt
	@cmake --preset release >/dev/null
	@cmake --build --preset release --target programs

test:
	@tools/install-packages tools/packages.txt tools/test-packages.txt
	@cmake --preset release >/dev/null
	@cmake --build --preset release
	@ctest --preset release -j $$(nproc)

format:
	@git ls-files '*.h' '*.cc' | xargs clang-format -i

clean:
	rm -rf build

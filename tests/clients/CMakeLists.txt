# The clients as their users get them: installed, and against real pods.

# pip writes into the folder that it builds, so it is given a copy.
add_test(NAME python-installs COMMAND sh -c [[
  rm -rf "$1" "$1-source" && cp -rL "$0" "$1-source" &&
  /usr/bin/python3 -m pip install -q --no-index --no-deps --no-build-isolation --target "$1" "$1-source"
  ]] ${PROJECT_SOURCE_DIR}/clients/python ${PROJECT_BINARY_DIR}/python)
set_tests_properties(python-installs PROPERTIES FIXTURES_SETUP python_client LABELS pods)

tenure_pytests(clients python_client)

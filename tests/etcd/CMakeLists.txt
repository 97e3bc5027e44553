add_test(NAME etcd
  COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(etcd PROPERTIES ENVIRONMENT TENURE=$<TARGET_FILE:tenure>)

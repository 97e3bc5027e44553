set_property(DIRECTORY PROPERTY LABELS computes)

tenure_tests(aged tenure_sim)
# Inlined, its operator new and delete look to GCC like a mismatched pair.
set_source_files_properties(heap.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

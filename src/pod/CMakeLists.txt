tenure_library(pod tenure_ownership)

# Apart from the rest, so that tests/planted can replace these and need not compile it all again.
tenure_planted_files(replaceable ${CMAKE_CURRENT_SOURCE_DIR})
set_source_files_properties(${replaceable} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
file(GLOB parts CONFIGURE_DEPENDS */*.cc)
target_sources(tenure_pod PRIVATE ${parts})

set(PARTS_web-operations 2)
tenure_pytests(web)

# So that a made-up status reaches the page by the server's own code.
add_executable(overview-of overview_of.cc)
target_link_libraries(overview-of PRIVATE tenure_diagnosis)

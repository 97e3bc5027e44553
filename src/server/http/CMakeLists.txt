file(GLOB pages CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*.html ${PROJECT_SOURCE_DIR}/web/*.css
     ${PROJECT_SOURCE_DIR}/web/*.js ${PROJECT_SOURCE_DIR}/web/*.svg)
add_custom_command(
  OUTPUT web_files.inc
  COMMAND ${CMAKE_COMMAND} "-DFILES=${pages}" -DOUT=web_files.inc
          -P ${PROJECT_SOURCE_DIR}/cmake/Embed.cmake
  DEPENDS ${pages} ${PROJECT_SOURCE_DIR}/cmake/Embed.cmake
  VERBATIM)

tenure_library(http tenure_api OpenSSL::SSL absl::strings)
target_sources(tenure_http PRIVATE web_files.inc)
target_include_directories(tenure_http PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

# A project of its own, which uses the installed library. See docs/api.md.
cmake_minimum_required(VERSION 3.25)
project(WhoOwns LANGUAGES CXX)

find_package(Tenure 0.6 REQUIRED)
add_executable(who-owns who_owns.cc)
target_link_libraries(who-owns PRIVATE Tenure::client)

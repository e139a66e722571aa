cmake_minimum_required(VERSION 3.25)
project(Baton VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

option(BATON_TESTS "Build the tests" ON)
option(BATON_FUZZ "Build the libFuzzer targets, which needs Clang" OFF)
set(BATON_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

include(cmake/Baton.cmake)

add_subdirectory(proto)
baton_add_subdirectories(src)
baton_add_subdirectories(tools)
add_subdirectory(packaging)
if(BATON_TESTS)
  enable_testing()
  baton_add_subdirectories(tests)
endif()

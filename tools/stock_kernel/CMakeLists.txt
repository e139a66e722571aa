# The workload runner's imitation of Debian 12's own kernel. It is built beside the programs, but never installed.
add_library(baton-stock-kernel MODULE preload.cc)
target_include_directories(baton-stock-kernel PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_target_properties(baton-stock-kernel PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
# It is also loaded into programs that have no sanitizer's runtime.
target_compile_options(baton-stock-kernel PRIVATE -fno-sanitize=all)
target_link_options(baton-stock-kernel PRIVATE -fno-sanitize=all)
add_dependencies(programs baton-stock-kernel)

# The workload runner's wrong wall clock. It is built beside the programs, but never installed.
add_library(baton-clock-step MODULE preload.cc)
target_include_directories(baton-clock-step PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_target_properties(baton-clock-step PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
# It runs before a sanitizer's runtime has started.
target_compile_options(baton-clock-step PRIVATE -fno-sanitize=all)
target_link_options(baton-clock-step PRIVATE -fno-sanitize=all)
add_dependencies(programs baton-clock-step)

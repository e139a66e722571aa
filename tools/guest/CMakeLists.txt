# It runs inside a guest, which has no shared libraries. scripts/build-guest puts it in an initial RAM disk.
add_executable(baton-guest main.cc)
target_link_libraries(baton-guest PRIVATE baton_base Threads::Threads)
if(NOT BATON_SANITIZE)
  target_link_options(baton-guest PRIVATE -static -s -Wl,--gc-sections)
endif()
add_dependencies(programs baton-guest)

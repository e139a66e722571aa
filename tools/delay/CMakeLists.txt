# The workload runner's emulation of delay and loss. It is built with the programs, but never installed.
pkg_check_modules(NETFILTER_QUEUE REQUIRED IMPORTED_TARGET libnetfilter_queue)
add_executable(baton-delay main.cc)
target_link_libraries(baton-delay PRIVATE baton_base CLI11::CLI11 PkgConfig::NETFILTER_QUEUE)
add_dependencies(programs baton-delay)

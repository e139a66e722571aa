# What scripts/bench compares fast hosts with. It is built with the programs, but never installed.
add_executable(baton-roofline main.cc)
target_link_libraries(baton-roofline PRIVATE baton_sim OpenSSL::SSL CLI11::CLI11 protobuf::libprotobuf)
add_dependencies(programs baton-roofline)

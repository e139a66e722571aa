baton_library(baton_base
  SOURCES history.cc units.cc
  USES nlohmann_json::nlohmann_json)
# Header-only here, so that a VM's process loads no library for it.
target_link_libraries(baton_base PRIVATE fmt::fmt-header-only)

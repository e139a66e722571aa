baton_library(baton_base
  SOURCES bit_rate.cc history.cc units.cc
  USES nlohmann_json::nlohmann_json)
# Header-only here, so that a VM's process loads no library for it.
target_link_libraries(baton_base PRIVATE fmt::fmt-header-only)

baton_library(baton_log SOURCES log.cc)
target_link_libraries(baton_log PRIVATE spdlog::spdlog nlohmann_json::nlohmann_json)

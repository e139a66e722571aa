baton_library(baton_base
  SOURCES address.cc bit_rate.cc cpu/cores.cc history.cc units.cc
  USES nlohmann_json::nlohmann_json)
# Header-only here, so that a VM's process loads no library for it.
target_link_libraries(baton_base PRIVATE fmt::fmt-header-only)

baton_library(baton_log SOURCES log.cc)
target_link_libraries(baton_log PRIVATE spdlog::spdlog nlohmann_json::nlohmann_json)

# A library of its own, since whatever uses it is linked again after each commit.
add_custom_target(baton_commit
  COMMAND ${CMAKE_COMMAND} -DROOT=${PROJECT_SOURCE_DIR} -DOUTPUT=${CMAKE_CURRENT_BINARY_DIR}/commit.inc
          -P ${PROJECT_SOURCE_DIR}/cmake/WriteCommit.cmake
  BYPRODUCTS commit.inc
  COMMENT "Reading the commit")
baton_library(baton_version SOURCES version.cc)
add_dependencies(baton_version baton_commit)
target_include_directories(baton_version PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(baton_version PRIVATE BATON_VERSION="${PROJECT_VERSION}")

find_package(tomlplusplus REQUIRED)

baton_library(baton_settings SOURCES command_line.cc config_file.cc flags.cc quantities.cc USES baton_base CLI11::CLI11)
target_link_libraries(baton_settings PRIVATE baton_version absl::strings fmt::fmt tomlplusplus::tomlplusplus)

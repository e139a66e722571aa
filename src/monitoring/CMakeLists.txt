# The page's files become string literals, so that the controller is one file to install.
file(GLOB page_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
set(literals)
foreach(file ${page_files})
  get_filename_component(name ${file} NAME)
  file(READ ${file} text)
  string(APPEND literals "{\"/${name}\", R\"page_file(${text})page_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/page_files.inc CONTENT "@literals@" @ONLY)

baton_library(baton_page_files SOURCES page_files.cc USES baton_http nlohmann_json::nlohmann_json)
target_include_directories(baton_page_files PRIVATE ${PROJECT_BINARY_DIR}/generated)

baton_library(baton_monitoring
  SOURCES metrics.cc web_page.cc
  USES baton_control baton_page_files absl::strings nlohmann_json::nlohmann_json)

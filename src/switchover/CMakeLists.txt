# The acknowledgment library. It needs only the standard library, and this folder also builds on its own.
cmake_minimum_required(VERSION 3.25)
project(BatonSwitchover VERSION 0.1.0 LANGUAGES CXX)
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(baton_switchover STATIC ledger.cc legacy.cc responder.cc)
target_compile_features(baton_switchover PUBLIC cxx_std_20)
target_sources(baton_switchover PUBLIC FILE_SET HEADERS BASE_DIRS .. FILES ledger.h legacy.h responder.h)
set_target_properties(baton_switchover PROPERTIES EXPORT_NAME switchover POSITION_INDEPENDENT_CODE ON)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/BatonSwitchover)
write_basic_package_version_file(BatonSwitchoverConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS baton_switchover EXPORT BatonSwitchoverConfig
        ARCHIVE COMPONENT switchover
        FILE_SET HEADERS DESTINATION ${CMAKE_INSTALL_INCLUDEDIR}/baton COMPONENT switchover)
install(EXPORT BatonSwitchoverConfig NAMESPACE baton:: DESTINATION ${package_folder} COMPONENT switchover)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/BatonSwitchoverConfigVersion.cmake
        DESTINATION ${package_folder} COMPONENT switchover)

pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET libsystemd)

baton_library(baton_service SOURCES service.cc shutdown_lock.cc USES Threads::Threads)
target_link_libraries(baton_service PRIVATE baton_log PkgConfig::SYSTEMD)

# The Debian package. After scripts/build:  cpack --config build/CPackConfig.cmake -B build

foreach(service host controller store)
  install(FILES baton-${service}.service DESTINATION ../lib/systemd/system COMPONENT package EXCLUDE_FROM_ALL)
  # postinst copies it to /etc/baton.
  install(FILES ${service}.toml DESTINATION share/baton COMPONENT package EXCLUDE_FROM_ALL)
endforeach()
install(FILES sysusers.conf RENAME baton.conf DESTINATION lib/sysusers.d COMPONENT package EXCLUDE_FROM_ALL)
install(FILES modules-load.conf RENAME baton.conf DESTINATION lib/modules-load.d COMPONENT package EXCLUDE_FROM_ALL)
install(PROGRAMS allow-congestion-control DESTINATION lib/baton COMPONENT package EXCLUDE_FROM_ALL)
install(FILES polkit.rules RENAME 60-baton.rules DESTINATION share/polkit-1/rules.d COMPONENT package EXCLUDE_FROM_ALL)
install(FILES completion.bash RENAME baton
        DESTINATION share/bash-completion/completions COMPONENT package EXCLUDE_FROM_ALL)
install(FILES alerts.yml DESTINATION share/baton COMPONENT package EXCLUDE_FROM_ALL)
install(DIRECTORY ../proto/baton/v1 DESTINATION share/baton/proto/baton COMPONENT package EXCLUDE_FROM_ALL)

# The manual and all that it links to, in the same relative places as in the source.
install(DIRECTORY ../docs ../journal ../proto DESTINATION share/doc/baton COMPONENT package EXCLUDE_FROM_ALL
        PATTERN CMakeLists.txt EXCLUDE)
foreach(file README.md CHANGELOG.md examples/drain.py packaging/alerts.yml workloads/README.md
             simulation/README.md src/control/README.md src/hypervisor/README.md src/migration/README.md
             src/qemu/README.md src/security/README.md src/storage/README.md src/store/README.md
             src/store/member/README.md src/transport/README.md tests/simulator/README.md tools/bench/README.md
             tools/promise_check/README.md tools/promise_check/promises.md tools/recorder/README.md)
  cmake_path(GET file PARENT_PATH folder)
  # Optional, since baton-core builds from a tree with no simulation/ or tests/.
  install(FILES ../${file} DESTINATION share/doc/baton/${folder} COMPONENT package EXCLUDE_FROM_ALL OPTIONAL)
endforeach()

set(CPACK_GENERATOR DEB)
if(BATON_SIMULATION)
  set(CPACK_PACKAGE_NAME baton)
  set(CPACK_DEBIAN_PACKAGE_CONFLICTS baton-core)
else()
  set(CPACK_PACKAGE_NAME baton-core)
  set(CPACK_DEBIAN_PACKAGE_CONFLICTS baton)
endif()
set(CPACK_DEBIAN_PACKAGE_REPLACES ${CPACK_DEBIAN_PACKAGE_CONFLICTS})
set(CPACK_PACKAGE_CONTACT "The Baton authors <baton@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live migration of VMs and their devices")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The command line, controller, host agent, store member and VM processes.")
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};Baton;programs;/;${PROJECT_BINARY_DIR};Baton;package;/")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
# For the agent to hold up a shutdown.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "dbus, polkitd")
# Only the store's machines need etcd. baton-store reads its files, and so takes no other version.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server (>= 3.4), qemu-system-x86 (>= 1:10), ovmf, fence-agents, ipmitool, curl")
set(CPACK_DEBIAN_PACKAGE_BREAKS "etcd-server (<< 3.4), etcd-server (>= 3.6)")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA preinst postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
include(CPack)

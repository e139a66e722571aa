# The Debian package. After scripts/build:  cpack --config build/CPackConfig.cmake -B build

foreach(service host controller store)
  install(FILES baton-${service}.service DESTINATION ../lib/systemd/system COMPONENT package EXCLUDE_FROM_ALL)
  install(FILES ${service}.toml DESTINATION ../etc/baton COMPONENT package EXCLUDE_FROM_ALL)
endforeach()
install(FILES sysusers.conf RENAME baton.conf DESTINATION lib/sysusers.d COMPONENT package EXCLUDE_FROM_ALL)
install(FILES polkit.rules RENAME 60-baton.rules DESTINATION share/polkit-1/rules.d COMPONENT package EXCLUDE_FROM_ALL)
install(FILES completion.bash RENAME baton
        DESTINATION share/bash-completion/completions COMPONENT package EXCLUDE_FROM_ALL)
install(FILES alerts.yml DESTINATION share/baton COMPONENT package EXCLUDE_FROM_ALL)
install(DIRECTORY ../proto/baton/v1 DESTINATION share/baton/proto/baton COMPONENT package EXCLUDE_FROM_ALL)
install(FILES alerts.yml DESTINATION share/baton COMPONENT package EXCLUDE_FROM_ALL)
install(DIRECTORY ../docs/ DESTINATION share/doc/baton COMPONENT package EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME baton)
set(CPACK_PACKAGE_CONTACT "The Baton authors <baton@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "live migration of VMs and their devices")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The command line, controller, host agent, store member and simulated hypervisor.")
set(CPACK_INSTALL_CMAKE_PROJECTS "${PROJECT_BINARY_DIR};Baton;programs;/;${PROJECT_BINARY_DIR};Baton;package;/")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
# For the agent to hold up a shutdown.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "dbus, polkitd")
# Only the store's machines need etcd.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA conffiles postinst prerm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
include(CPack)

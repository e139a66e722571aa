# The guest is not a program of this machine's, so none of the build's flags apply.
add_custom_command(OUTPUT kernel.elf DEPENDS guest.cc
                   COMMAND ${CMAKE_CXX_COMPILER} -m32 -O2 -ffreestanding -nostdlib -static -fno-pic -mgeneral-regs-only
                           -fno-asynchronous-unwind-tables -Wl,-N,-Ttext=0x100000,--build-id=none,--no-warn-rwx-segments
                           -o kernel.elf ${CMAKE_CURRENT_SOURCE_DIR}/guest.cc)

baton_test(qemu_test SOURCES kernel.elf confinement_test.cc dirty_estimate_test.cc flush_times_test.cc nic_test.cc
                             claim_watch_test.cc memory_comparison_test.cc pages_test.cc qemu_host.cc qemu_test.cc
           USES baton_qemu sim_test_hosts)
target_compile_definitions(qemu_test PRIVATE BATON_QEMU_PROGRAM="$<TARGET_FILE:baton-qemu>"
                                             BATON_TEST_GUEST="${CMAKE_CURRENT_BINARY_DIR}/kernel.elf")
add_dependencies(qemu_test baton-qemu)
string(COMPARE NOTEQUAL "${BATON_SANITIZE}" "" sanitized)
target_compile_definitions(qemu_test PRIVATE BATON_SANITIZED=${sanitized})

baton_test(hardware_test SOURCES hardware/clock_setter_test.cc hardware/settings_test.cc USES baton_qemu)
baton_test(serial_line_test SOURCES serial_line_test.cc USES baton_qemu)

baton_test(vfio_test SOURCES vfio/assignment_test.cc vfio/function_test.cc vfio/inventory_test.cc vfio/live_test.cc
           USES baton_qemu)

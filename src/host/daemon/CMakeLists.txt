# Hollow hosts use these two ports as well.
baton_library(baton_host_io
  SOURCES asio_clock.cc grpc_controllers.cc
  USES baton_base baton_services baton_security_grpc Boost::headers Threads::Threads)

baton_library(baton_host_daemon
  SOURCES certificate_guard.cc flags.cc metrics.cc position_file.cc recorder.cc resource_flags.cc
          real_guests/network_levels.cc real_guests/offer.cc real_guests/vfio_devices.cc test_points.cc
  USES baton_qemu_probe baton_agent baton_host_io baton_tcp_peers baton_vm_link baton_http baton_settings baton_vfio xxhash)

baton_program(baton-host SOURCES grpc_threads.cc linux_machine.cc main.cc
  USES baton_beat_keeper baton_folder_storage baton_host_daemon baton_kernel_features baton_process_hypervisor
       baton_request_checks baton_service)

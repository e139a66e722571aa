baton_library(baton_security
  SOURCES authority.cc certificates.cc files.cc identity.cc pass.cc pem.cc trust.cc
  USES OpenSSL::Crypto absl::strings CLI11::CLI11)

baton_library(baton_security_grpc
  SOURCES grpc.cc grpc_clock.cc key_files.cc revoked_serials.cc
  USES baton_security baton_log OpenSSL::SSL PkgConfig::GRPC protobuf::libprotobuf absl::strings absl::synchronization)
# Only other libraries call grpc_clock.cc's syscall(), so the linker would leave it out.
target_link_options(baton_security_grpc INTERFACE -Wl,--undefined=syscall)

baton_library(baton_parse_cost SOURCES parse_cost.cc USES baton_base protobuf::libprotobuf)

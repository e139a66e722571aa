# The messages that a VM's process needs. It links Protobuf statically, to start fast, so this names no runtime.
baton_proto(baton_vm_messages
  FILES baton/v1/simulated.proto baton/v1/spec.proto baton/v1/progress.proto baton/journal.proto baton/peer.proto
        baton/v1/qemu.proto baton/vm.proto baton/v1/console.proto)

baton_proto(baton_messages
  FILES baton/v1/api.proto baton/v1/policy.proto baton/record.proto baton/cluster.proto baton/control.proto
        baton/claims.proto
        baton/fencing.proto baton/v1/events.proto baton/v1/power.proto baton/v1/zone.proto
  USES baton_vm_messages protobuf::libprotobuf)

baton_proto(baton_services
  FILES baton/cluster_service.proto
  SERVICES baton/v1/api.proto baton/cluster_service.proto
  USES baton_messages PkgConfig::GRPC)

baton_proto(baton_standard_messages FILES baton/standard_services.proto USES protobuf::libprotobuf)

baton_proto(baton_zone_service
  FILES baton/v1/zone_service.proto
  SERVICES baton/v1/zone_service.proto
  USES baton_messages PkgConfig::GRPC)

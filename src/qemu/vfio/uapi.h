// The part of the kernel's VFIO migration interface that Baton uses, much of which Debian 12's headers lack. The shim
// includes this file, so it needs no library.
#pragma once

#include <linux/vfio.h>

#include <cstdint>

namespace baton::qemu::vfio {

// enum vfio_device_mig_state.
enum class State : uint32_t { kError, kStop, kRunning, kStopCopy, kResuming, kRunningP2p, kPrecopy, kPrecopyP2p };

// VFIO_MIGRATION_PRE_COPY.
inline constexpr uint64_t kPrecopyFlag = 1 << 2;
// VFIO_DEVICE_FEATURE_MIG_DATA_SIZE and VFIO_DEVICE_FEATURE_MIG_PRECOPY_INFOv2.
inline constexpr uint32_t kStopCopySizeFeature = 9;
inline constexpr uint32_t kPrecopyInfoV2Feature = 12;

// A vfio_device_feature, with its data.
template <typename Data>
struct FeatureCall {
  uint32_t size = sizeof(FeatureCall);
  uint32_t flags = 0;
  Data data{};
};

// vfio_device_feature_mig_state.
struct StateChange {
  State state = State::kError;
  int32_t stream = -1;
};

// vfio_precopy_info, for VFIO_MIG_GET_PRECOPY_INFO.
struct PrecopyInfo {
  static constexpr unsigned long kRequest = _IO(VFIO_TYPE, VFIO_BASE + 21);
  static constexpr uint32_t kReinit = 1;

  uint32_t size = sizeof(PrecopyInfo);
  uint32_t flags = 0;
  uint64_t initial_bytes = 0;
  uint64_t dirty_bytes = 0;
};

}  // namespace baton::qemu::vfio

// Each call is one of those in the kernel's include/uapi/linux/vfio.h.
#include "qemu/vfio/driver.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include "base/system_error.h"

namespace baton::qemu::vfio {
namespace {

class KernelDriver final : public Driver {
 public:
  KernelDriver(Descriptor function, bool mediated) : function_(std::move(function)) {
    FeatureCall<uint64_t> flags{.flags = VFIO_DEVICE_FEATURE_GET | VFIO_DEVICE_FEATURE_MIGRATION};
    if (!succeeds(flags) || (flags.data & VFIO_MIGRATION_STOP_COPY) == 0) return;
    // Before Linux 6.2 no pause could be predicted.
    FeatureCall<uint64_t> size{.flags = VFIO_DEVICE_FEATURE_PROBE | VFIO_DEVICE_FEATURE_GET | kStopCopySizeFeature};
    if (!succeeds(size)) return;
    abilities_.set_stop_copy(true);
    abilities_.set_p2p((flags.data & VFIO_MIGRATION_P2P) != 0);
    abilities_.set_precopy((flags.data & kPrecopyFlag) != 0);
    FeatureCall<uint64_t> opt_in{.flags = VFIO_DEVICE_FEATURE_SET | kPrecopyInfoV2Feature};
    abilities_.set_reports_regrowth(abilities_.precopy() && succeeds(opt_in));
    FeatureCall<uint64_t> probe{.flags = VFIO_DEVICE_FEATURE_PROBE | VFIO_DEVICE_FEATURE_SET |
                                         VFIO_DEVICE_FEATURE_DMA_LOGGING_START};
    abilities_.set_logs_dma(succeeds(probe));
    abilities_.set_mediated(mediated);
  }

  const v1::VfioMigration& abilities() const override { return abilities_; }

  State state() override {
    FeatureCall<StateChange> call{.flags = VFIO_DEVICE_FEATURE_GET | VFIO_DEVICE_FEATURE_MIG_DEVICE_STATE};
    if (!succeeds(call)) throw_system_error("would not say which state it is in");
    return call.data.state;
  }

  void set_state(State state) override {
    FeatureCall<StateChange> call{.flags = VFIO_DEVICE_FEATURE_SET | VFIO_DEVICE_FEATURE_MIG_DEVICE_STATE,
                                  .data = {state}};
    if (!succeeds(call)) throw_system_error(std::string("would not enter ") + name_of(state));
    if (call.data.stream >= 0) stream_ = Descriptor{call.data.stream};
    if (state == State::kStop || state == State::kRunning || state == State::kRunningP2p) stream_ = {};
  }

  uint64_t stop_copy_size() override {
    FeatureCall<uint64_t> call{.flags = VFIO_DEVICE_FEATURE_GET | kStopCopySizeFeature};
    if (!succeeds(call)) throw_system_error("would not give the size of its state");
    return call.data;
  }

  PrecopyInfo precopy_info() override {
    PrecopyInfo info;
    if (::ioctl(stream_.get(), PrecopyInfo::kRequest, &info) != 0) throw_system_error("would not say what it has left");
    return info;
  }

  size_t read(std::span<std::byte> into) override {
    const ssize_t length = TEMP_FAILURE_RETRY(::read(stream_.get(), into.data(), into.size()));
    if (length < 0 && errno != ENOMSG) throw_system_error("would not give its state");
    return std::max<ssize_t>(length, 0);
  }

  void write(std::span<const std::byte> bytes) override {
    while (!bytes.empty()) {
      const ssize_t length = TEMP_FAILURE_RETRY(::write(stream_.get(), bytes.data(), bytes.size()));
      if (length <= 0) throw_system_error("would not load its state", length == 0 ? EIO : errno);
      bytes = bytes.subspan(length);
    }
  }

 private:
  static const char* name_of(State state) {
    constexpr std::array kNames{"ERROR",    "STOP",        "RUNNING",  "STOP_COPY",
                                "RESUMING", "RUNNING_P2P", "PRE_COPY", "PRE_COPY_P2P"};
    return kNames.at(static_cast<size_t>(state));
  }

  bool succeeds(auto& call) const { return ::ioctl(function_.get(), VFIO_DEVICE_FEATURE, &call) == 0; }

  const Descriptor function_;
  Descriptor stream_;
  v1::VfioMigration abilities_;
};

}  // namespace

std::unique_ptr<Driver> kernel_driver(Descriptor function, bool mediated) {
  return std::make_unique<KernelDriver>(std::move(function), mediated);
}

}  // namespace baton::qemu::vfio

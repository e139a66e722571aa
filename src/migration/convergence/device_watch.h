// What a source has observed of its VM's devices: what each has left, how long it takes to load, when it regrows.
#pragma once

#include <optional>
#include <vector>

#include "base/units.h"
#include "baton/peer.pb.h"
#include "baton/vm.pb.h"
#include "migration/convergence/load_meter.h"

namespace baton::migration {

class DeviceWatch {
 public:
  // Initial state that has been read or is being read, and that the destination has not yet loaded.
  struct Batch {
    uint64_t end = 0;
    Time read_at{};
    // More than one, once the queue has been too long to list.
    uint32_t count = 1;
  };

  struct Device {
    // These four are what its spec declares, though a real guest's process reports the times itself.
    bool can_regrow = false;
    Bytes final_size;
    Duration stop_time{};
    Duration resume_time{};

    LoadMeter bulk_load;
    uint64_t offset = 0;
    uint64_t taken = 0;
    uint64_t loaded = 0;
    Bytes initial;
    Bytes dirty;
    Bytes stop_copy;
    bool believable = true;
    // It has declared initial state that is not all read.
    bool declared = true;
    std::vector<Batch> loading;
    Time last_loaded_at{};
    // The destination has been silent during its present load.
    bool load_is_untimed = false;
    // Of its latest batch; empty until it has loaded one.
    std::optional<Duration> load_time;
    // The same, but not shared out among batches that were only estimated.
    Duration whole_load_time{};
    // Those two include any wait for the link. Operators are told only of the time for which the destination's device
    // has had the whole of a batch: since when it has had the oldest, and how long it had the last that it finished.
    std::optional<Time> has_batch_since;
    Duration last_load{};
    uint32_t regrowths = 0;
    Time last_regrowth_at{};

    bool waiting() const { return declared || !loading.empty(); }
    Bytes unloaded() const { return Bytes{offset} - Bytes{loaded}; }
    Duration loading_for(Time now) const { return now - has_batch_since.value_or(now); }
  };

  explicit DeviceWatch(const v1::VmSpec& spec);

  // The destination is not heard, or loads nothing. That time is no part of any load.
  void on_silence(Time now);
  void on_status(Time now, const vm::DeviceStatus& status);
  // False if it claims more than was sent, which is a protocol error.
  [[nodiscard]] bool on_loading(Time now, const peer::Loading& loading);

  const std::vector<Device>& all() const { return devices_; }
  // What another round could send, and what only a pause can.
  Bytes copyable() const;
  Bytes stop_copy() const;
  Bytes unloaded() const;

  // Devices work in parallel, so each of these is the slowest device's time. To stop, and to run again on either host.
  Duration stop_time() const { return stop_time_; }
  Duration resume_time() const { return resume_time_; }
  // What flushing a real guest's disks would add to the first just now. It may pass, so it is waited out.
  Duration stop_delay() const { return stop_delay_; }
  // Only the VM's process knows it, so it is 0 until precopy has begun.
  Duration time_to_reach() const { return time_to_reach_; }
  void set_time_to_reach(Duration time) { time_to_reach_ = time; }
  // For the destination to load: all that a pause begun now would leave it; what another round would send; what
  // it has been sent already, unless initial state holds that up; and the final state alone.
  Duration time_to_load_rest() const;
  Duration time_to_load_dirty() const;
  Duration time_to_load_backlog() const;
  Duration time_to_load_final() const;
  // See Demand::load_rate.
  Rate load_rate() const;

  // Devices whose initial state is not all loaded; whose last query failed; that have regrown since then.
  std::vector<uint32_t> waiting() const;
  // A device has regrown before its last batch was loaded.
  bool batches_pile_up() const;
  std::vector<uint32_t> unbelievable() const;
  std::vector<uint32_t> regrown_since(Time time) const;
  // Until all declared initial state is loaded, sending aside. Empty while a device has never loaded any.
  std::optional<Duration> expected_wait(Time now) const;
  // The longest that a batch has taken, or is taking.
  Duration longest_load(Time now) const;
  // For people. It tells a load that has ended from one whose length nobody knows yet.
  std::string describe_loads(Time now) const;
  // The longest that the latest batch took, of devices that have regrown.
  Duration longest_regrowth_load() const;
  // See Demand::lead.
  Duration lead(Time now) const;

  uint32_t regrowths() const { return regrowths_; }

 private:
  struct Least {
    Time since;
    Duration time;
  };

  void on_times(Time now, Device& device, const vm::DeviceStatus& status);

  template <typename Predicate>
  std::vector<uint32_t> those(Predicate predicate) const;

  template <typename Amount>
  Duration time_to_load(Amount amount) const;

  std::vector<Device> devices_;
  Duration stop_time_;
  Duration resume_time_;
  Duration stop_delay_{};
  std::optional<Least> least_stop_;
  Duration time_to_reach_{};
  uint32_t regrowths_ = 0;
};

// For people: "device 3", "devices 3, 7 and 9".
std::string name_devices(const std::vector<uint32_t>& devices);

}  // namespace baton::migration

// Slots, memory and devices.
#include "host/daemon/resource_flags.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <unistd.h>

#include "settings/flags.h"

namespace baton::host {
namespace {

uint64_t machine_memory_bytes() {
  return static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES)) * static_cast<uint64_t>(::sysconf(_SC_PAGESIZE));
}

// `text` is MODEL or MODEL=COUNT.
void add_model(v1::HostSpec& spec, const std::string& text) {
  const size_t equals = text.find('=');
  const bool has_count = equals != std::string::npos;
  const std::string model = text.substr(0, equals);
  uint32_t count = 0;
  if (has_count && (model.empty() || !absl::SimpleAtoi(text.substr(equals + 1), &count))) {
    throw CLI::ValidationError("--models", fmt::format("'{}' is not a model and a count, such as a1=8", text));
  }
  const bool repeated = std::ranges::count(spec.device_models(), model) > 0;
  if (repeated && (has_count || spec.device_counts().contains(model))) {
    throw CLI::ValidationError("--models", fmt::format("{} is given twice; give one count for each model", model));
  }
  if (!repeated) spec.add_device_models(model);
  if (has_count) (*spec.mutable_device_counts())[model] = count;
}

}  // namespace

void add_resource_flags(CLI::App& app, v1::HostSpec& spec) {
  const auto set_slots = [&spec](uint32_t count) { spec.set_vm_slots(count); };
  app.add_option_function<uint32_t>("--slots", set_slots, "How many VMs it can hold")->required();

  spec.set_memory_bytes(machine_memory_bytes());
  const auto set_memory = [&spec](Bytes memory) { spec.set_memory_bytes(memory.count()); };
  settings::add_size(app, "--memory", set_memory,
                     "The memory of all its VMs together; 0 is no limit. Default: the machine's");

  const auto set_models = [&spec](const std::vector<std::string>& lists) {
    for (const std::string& list : lists) {
      for (const std::string& model : settings::split_list(list)) add_model(spec, model);
    }
  };
  app.add_option_function<std::vector<std::string>>(
         "--models", set_models, "The device models that it has, and how many of each; without a count, no limit")
      ->type_name("MODEL[=COUNT]");

  const auto set_device_slots = [&spec](uint32_t count) { spec.set_device_slots(count); };
  app.add_option_function<uint32_t>("--device-slots", set_device_slots,
                                    "How many devices its VMs may have, of all models together. Default: no limit");
}

}  // namespace baton::host

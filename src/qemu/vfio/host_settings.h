// Which of its devices a host gives to guests, and under which models' names.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace baton::qemu::vfio {

// `count` mediated devices of one type.
struct Mediated {
  std::string parent;
  std::string type;
  uint32_t count = 0;

  // They follow from the parent and the type, so they are the same after a reboot.
  std::vector<std::string> uuids() const;
};

// Whether some settings could have given a mediated device that UUID.
bool is_batons_uuid(const std::string& uuid);

struct ModelSettings {
  std::vector<std::string> addresses;
  std::vector<Mediated> mediated;
  std::string tag;
};

// Each method takes one item of a flag. They throw std::invalid_argument, which says what to correct.
class HostSettings {
 public:
  // MODEL=ADDRESS
  void add_address(const std::string& item);
  // MODEL=PARENT/TYPE/COUNT
  void add_mediated(const std::string& item);
  // MODEL=TAG, once the model has its devices.
  void set_tag(const std::string& item);

  const std::map<std::string, ModelSettings>& models() const { return models_; }

 private:
  ModelSettings& model_named(const std::string& name);

  std::map<std::string, ModelSettings> models_;
};

}  // namespace baton::qemu::vfio

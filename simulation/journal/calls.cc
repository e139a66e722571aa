// A journal's calls on a map of paths.
#include "simulation/journal/calls.h"

#include "storage/paths.h"

namespace baton::journal {

storage::Result carry_out(const Call& call, storage::MemoryStorage::Files& files) {
  using enum storage::Result::Status;
  if (call.kind == Call::Kind::kCreate) return {files.try_emplace(call.path, call.bytes).second ? kOk : kExists};
  if (call.kind == Call::Kind::kReadNewest) {
    uint64_t number = 0;
    while (files.contains(storage::numbered(call.path, number + 1))) ++number;
    if (number == 0) return {kAbsent};
    return {kOk, number, files.at(storage::numbered(call.path, number))};
  }
  const auto file = files.find(call.path);
  if (file == files.end()) return {call.kind == Call::Kind::kRead ? kAbsent : kFailed};
  std::string& content = file->second;
  if (call.kind == Call::Kind::kRead) return {kOk, 0, content};
  if (call.kind == Call::Kind::kMakeEmpty) {
    content.clear();
  } else {
    if (content.size() < call.offset) content.resize(call.offset);
    content.replace(call.offset, call.bytes.size(), call.bytes);
  }
  return {kOk};
}

}  // namespace baton::journal

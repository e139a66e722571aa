// Each call is one atomic step on a map of paths.
#include "storage/memory_storage.h"

namespace baton::storage {

using Status = Result::Status;

void MemoryStorage::create(std::string path, std::string content, Done done) {
  auto operation = [&files = files_, path = std::move(path), content = std::move(content)] {
    return Result{.status = files.try_emplace(path, content).second ? Status::kOk : Status::kExists};
  };
  schedule(10, std::move(operation), std::move(done));
}

void MemoryStorage::extend(std::string path, uint64_t size, Done done) {
  auto operation = [&files = files_, path = std::move(path), size] {
    if (size == 0 && !files.contains(path)) return Result{.status = Status::kOk};
    std::string& file = files[path];
    if (file.size() < size) file.resize(size);
    return Result{.status = Status::kOk, .number = file.size()};
  };
  schedule(5, std::move(operation), std::move(done));
}

void MemoryStorage::read(std::string path, Done done) {
  auto operation = [&files = files_, path = std::move(path)] {
    const auto file = files.find(path);
    if (file == files.end()) return Result{.status = Status::kAbsent};
    return Result{.status = Status::kOk, .content = file->second};
  };
  schedule(kRequestsToRead, std::move(operation), std::move(done));
}

void MemoryStorage::read_newest(std::string folder, uint64_t known, Done done) {
  auto operation = [&files = files_, prefix = std::move(folder) + '/', known] {
    uint64_t number = known;
    while (files.contains(prefix + std::to_string(number + 1))) ++number;
    if (number == 0) return Result{.status = Status::kAbsent};
    const auto file = files.find(prefix + std::to_string(number));
    if (file == files.end()) return Result{.error = prefix + std::to_string(number) + " has gone"};
    return Result{.status = Status::kOk, .number = number, .content = file->second};
  };
  schedule(5, std::move(operation), std::move(done));
}

void MemoryStorage::write_draft(std::string draft, std::string content, uint64_t known, Done done) {
  auto operation = [&files = files_, draft = std::move(draft), content = std::move(content), known] {
    Result result{.status = Status::kOk};
    if (known != 0) {
      const auto file = files.find(draft.substr(0, draft.rfind('/') + 1) + std::to_string(known));
      if (file == files.end()) return Result{.status = Status::kAbsent};
      result.content = file->second;
    }
    files[draft] = content;
    return result;
  };
  schedule(known == 0 ? 5 : 7, std::move(operation), std::move(done));
}

void MemoryStorage::publish(std::string draft, std::string path, bool in_pause, Done done) {
  auto operation = [&files = files_, draft = std::move(draft), path = std::move(path), in_pause] {
    const auto file = files.find(draft);
    if (file == files.end()) return Result{.error = draft + " has gone"};
    const bool is_new = files.try_emplace(path, file->second).second;
    if (!in_pause) files.erase(draft);
    return Result{.status = is_new ? Status::kOk : Status::kExists};
  };
  schedule(in_pause ? 4 : 5, std::move(operation), std::move(done));
}

void MemoryStorage::discard(std::string draft) {
  auto operation = [&files = files_, draft = std::move(draft)] {
    files.erase(draft);
    return Result{.status = Status::kOk};
  };
  schedule(1, std::move(operation), [](const Result&) {});
}

void MemoryStorage::rehearse(std::string /*folder*/, std::function<void(Rehearsed)> done) {
  schedule(
      12, [] { return Result{.status = Status::kOk}; },
      [done = std::move(done)](const Result& result) { done({.error = result.error}); });
}

void MemoryStorage::examine_mount(Done done) {
  schedule(
      2, [refusal = mount_refusal] { return Result{.status = Status::kOk, .content = refusal}; }, std::move(done));
}

}  // namespace baton::storage

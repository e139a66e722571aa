// Each call is one atomic step on a map of paths.
#include "storage/memory_storage.h"

namespace baton::storage {

using Status = Result::Status;

void MemoryStorage::create(std::string path, std::string content, Done done) {
  auto operation = [&files = files_, path = std::move(path), content = std::move(content)] {
    return Result{.status = files.try_emplace(path, content).second ? Status::kOk : Status::kExists};
  };
  schedule(std::move(operation), std::move(done));
}

void MemoryStorage::extend(std::string path, uint64_t size, Done done) {
  auto operation = [&files = files_, path = std::move(path), size] {
    if (size == 0 && !files.contains(path)) return Result{.status = Status::kOk};
    std::string& file = files[path];
    if (file.size() < size) file.resize(size);
    return Result{.status = Status::kOk, .number = file.size()};
  };
  schedule(std::move(operation), std::move(done));
}

void MemoryStorage::read(std::string path, Done done) {
  auto operation = [&files = files_, path = std::move(path)] {
    const auto file = files.find(path);
    if (file == files.end()) return Result{.status = Status::kAbsent};
    return Result{.status = Status::kOk, .content = file->second};
  };
  schedule(std::move(operation), std::move(done));
}

void MemoryStorage::read_newest(std::string folder, uint64_t known, Done done) {
  auto operation = [&files = files_, prefix = std::move(folder) + '/', known] {
    uint64_t number = known;
    while (files.contains(prefix + std::to_string(number + 1))) ++number;
    if (number == 0) return Result{.status = Status::kAbsent};
    return Result{.status = Status::kOk, .number = number, .content = files.at(prefix + std::to_string(number))};
  };
  schedule(std::move(operation), std::move(done));
}

void MemoryStorage::write_draft(std::string draft, std::string content, Done done) {
  create(std::move(draft), std::move(content), std::move(done));
}

void MemoryStorage::publish(std::string draft, std::string path, Done done) {
  auto operation = [&files = files_, draft = std::move(draft), path = std::move(path)] {
    const auto file = files.find(draft);
    if (file == files.end()) return Result{.error = draft + " has gone"};
    return Result{.status = files.try_emplace(path, file->second).second ? Status::kOk : Status::kExists};
  };
  schedule(std::move(operation), std::move(done));
}

void MemoryStorage::discard(std::string draft) {
  auto operation = [&files = files_, draft = std::move(draft)] {
    files.erase(draft);
    return Result{.status = Status::kOk};
  };
  schedule(std::move(operation), [](const Result&) {});
}

void MemoryStorage::rehearse(std::string /*folder*/, std::function<void(Rehearsed)> done) {
  schedule([] { return Result{.status = Status::kOk}; },
           [done = std::move(done)](const Result& result) { done({.error = result.error}); });
}

void MemoryStorage::examine_mount(Done done) {
  schedule([refusal = mount_refusal] { return Result{.status = Status::kOk, .content = refusal}; }, std::move(done));
}

}  // namespace baton::storage

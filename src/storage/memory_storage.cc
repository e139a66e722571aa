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

}  // namespace baton::storage

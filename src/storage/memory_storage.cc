// Each call is one atomic step on a map of paths.
#include "storage/memory_storage.h"

#include "storage/paths.h"

namespace baton::storage {

using Status = Result::Status;

void MemoryStorage::create(std::string path, std::string content, Done done) {
  auto operation = [&files = files_, path = std::move(path), content = std::move(content)] {
    return Result{.status = files.try_emplace(path, content).second ? Status::kOk : Status::kExists};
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

void MemoryStorage::truncate(std::string path, uint64_t size, Done done) {
  auto operation = [&files = files_, path = std::move(path), size] {
    const auto file = files.find(path);
    if (file == files.end()) return Result{.error = "there is no " + path};
    file->second.resize(size);
    return Result{.status = Status::kOk};
  };
  schedule(std::move(operation), std::move(done));
}

// A guest's folder holds only numbered files.
void MemoryStorage::remove_folder(std::string folder, Done done) {
  auto operation = [&files = files_, folder = std::move(folder)] {
    for (uint64_t number = 1; files.erase(numbered(folder, number)) > 0;) ++number;
    return Result{.status = Status::kOk};
  };
  schedule(std::move(operation), std::move(done));
}

}  // namespace baton::storage
